package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueuePopsByDeadlineThenInsertion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var queue Queue[int]
	var deadlines []Instant // by value; Never once popped
	for step := 0; step < 3000 || queue.GetDeadline() != Never; step++ {
		if step < 3000 && (queue.GetDeadline() == Never || random.IntN(3) > 0) {
			deadlines = append(deadlines, Instant(random.IntN(50)))
			queue.Push(deadlines[len(deadlines)-1], len(deadlines)-1)
			continue
		}
		expected := slices.Index(deadlines, slices.Min(deadlines))
		if actual := queue.Pop(); actual != expected {
			t.Fatalf("Pop at step %d = %d, expected %d", step, actual, expected)
		}
		deadlines[expected] = Never
	}
	if deadline := slices.Min(deadlines); deadline != Never {
		t.Errorf("the queue lost a value with deadline %d", deadline)
	}
}
