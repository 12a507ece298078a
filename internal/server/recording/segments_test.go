package recording

import (
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestOldestSegmentsAreRemovedAtEachLimit(t *testing.T) {
	for name, test := range map[string]struct {
		segmentsPerRecovery uint64
		maxBytes            int64
		expectedCount       int
	}{"bytes": {1, 5, 5}, "recoveries": {2, 1000, 2 * maxRecoveries}, "segments": {20, 1000, maxSegments}} {
		directory := t.TempDir()
		for index := range uint64(300) {
			inputtest.WriteFile(t, directory, formatSegmentName(index/test.segmentsPerRecovery, index), "x")
		}
		inputtest.CheckErrors(t, removeOldSegments(directory, test.maxBytes, ""))
		if actual, _ := ListSegments(directory); len(actual) != test.expectedCount || int(actual[0].FirstIndex) != 300-test.expectedCount {
			t.Errorf("limit of %s: segments = %v, expected the newest %d", name, actual, test.expectedCount)
		}
	}
}

func TestLongRecoveryKeepsItsFirstAndLastSegments(t *testing.T) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, formatSegmentName(0, 0), "x")
	for index := range uint64(300) {
		inputtest.WriteFile(t, directory, formatSegmentName(1, index+1), "x")
		inputtest.CheckErrors(t, removeOldSegments(directory, 1000, ""))
	}
	actual, _ := ListSegments(directory)
	if len(actual) != 1+firstSegmentCount+lastSegmentCount || actual[firstSegmentCount].FirstIndex != firstSegmentCount || actual[firstSegmentCount+1].FirstIndex != 301-lastSegmentCount {
		t.Errorf("segments = %v, expected the earlier recovery, the first %d and the last %d", actual, firstSegmentCount, lastSegmentCount)
	}
}

func TestLargePlansDoNotDisplaceTheBeginningOfTheLatestRecovery(t *testing.T) {
	directory := t.TempDir()
	for index := range uint64(30) {
		inputtest.WriteFile(t, directory, formatSegmentName(1, index), "x")
		inputtest.CheckErrors(t, removeOldSegments(directory, 3, ""))
	}
	if actual, _ := ListSegments(directory); len(actual) != 3 || actual[1].FirstIndex != 1 || actual[2].FirstIndex != 29 {
		t.Errorf("segments = %v, expected the first 2 and the last", actual)
	}
}
