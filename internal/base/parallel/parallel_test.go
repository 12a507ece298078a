package parallel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestMapKeepsOrderAndForwardsPanic(t *testing.T) {
	if squares := Map([]int{3, 1, 2}, func(n int) int { return n * n }); !slices.Equal(squares, []int{9, 1, 4}) {
		t.Errorf("Map returned %v, expected [9 1 4]", squares)
	}
	defer func() {
		if failure := fmt.Sprint(recover()); !strings.HasPrefix(failure, "panic: worker failed\n") {
			t.Errorf("the caller recovered %q, expected the worker's panic", failure)
		}
	}()
	Run(func() {}, func() { panic("worker failed") })
}

func TestReadAheadKeepsOrderAndStopsProducer(t *testing.T) {
	const queuedRowCount = queuedBatchCount * rowsPerBatch
	for _, test := range []struct{ rowCount, stopCount int }{{0, 1}, {1, 2}, {rowsPerBatch, queuedRowCount}, {3*queuedRowCount + 1, 4 * queuedRowCount}, {1 << 50, rowsPerBatch}} {
		hasReturned, readCount := false, 0
		for batch := range ReadAhead(func(yield func(int) bool) {
			for row := 0; row < test.rowCount && yield(row); {
				row++
			}
			hasReturned = true
		}) {
			for _, row := range batch {
				if row != readCount {
					t.Fatalf("%+v: row %d is %d", test, readCount, row)
				}
				readCount++
			}
			if readCount >= test.stopCount {
				break
			}
		}
		if !hasReturned || readCount != min(test.rowCount, test.stopCount) {
			t.Errorf("%+v: read %d rows; the producer has returned: %t", test, readCount, hasReturned)
		}
	}
}
