package daemon

import "testing"

func TestAgentUsesSeveralProcessorsOnlyWhileItIsBusy(t *testing.T) {
	processorCount := 4
	for _, step := range []struct {
		cpuShare float64
		expected int
	}{{0.2, 4}, {0.01, 1}, {0.2, 1}, {0.9, 4}} {
		if processorCount = chooseProcessorCount(processorCount, 4, step.cpuShare); processorCount != step.expected {
			t.Errorf("%d processors at the CPU share %v, expected %d", processorCount, step.cpuShare, step.expected)
		}
	}
}

func TestOnlyASmallHeapGetsMoreThanATenthOfGarbage(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 2 << 20: 100, 6 << 20: 50, 30 << 20: 10, 1 << 30: 10} {
		if actual := chooseGCPercent(liveBytes); actual != expected {
			t.Errorf("chooseGCPercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}
