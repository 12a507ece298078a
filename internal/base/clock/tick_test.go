package clock

import (
	"testing"
	"time"
)

func TestTicksOfDifferentCallersCoincide(t *testing.T) {
	for _, test := range []struct{ age, interval, expected time.Duration }{
		{0, time.Second, time.Second},
		{4100 * time.Millisecond, time.Second, 900 * time.Millisecond},
		{4100 * time.Millisecond, 5 * time.Second, 900 * time.Millisecond},
		{time.Second, 5 * time.Second, 4 * time.Second},
	} {
		if actual := ComputeTickDelay(tickOrigin.Add(test.age), test.interval); actual != test.expected {
			t.Errorf("ComputeTickDelay at the age %v with the interval %v = %v, expected %v", test.age, test.interval, actual, test.expected)
		}
	}
}
