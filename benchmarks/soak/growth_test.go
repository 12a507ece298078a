package main

import (
	"io"
	"testing"
)

func TestGrowthRule(t *testing.T) {
	for name, test := range map[string]struct {
		computeValue  func(cycle int) int
		expectedCount int
	}{
		"constant":             {func(int) int { return 40 }, 0},
		"warmup":               {func(cycle int) int { return 4 * min(cycle, 10) }, 0},
		"compaction":           {func(cycle int) int { return 40 + 20*(cycle%5) }, 0},
		"one_outlier":          {func(cycle int) int { return 40 + 1000*(cycle/49) }, 0},
		"leak_in_each_cycle":   {func(cycle int) int { return 40 + cycle }, 1},
		"leak_in_every_second": {func(cycle int) int { return 40 + cycle/2 }, 1},
		"late_step":            {func(cycle int) int { return 40 + 10*(cycle/35) }, 1},
	} {
		values := make([]float64, 50)
		for cycle := range values {
			values[cycle] = float64(test.computeValue(cycle))
		}
		if actual := printGrowth(io.Discard, map[seriesKey][]float64{{"node", descriptors, "mean"}: values}); actual != test.expectedCount {
			t.Errorf("%s: printGrowth(%v) = %d, expected %d", name, values, actual, test.expectedCount)
		}
	}
}
