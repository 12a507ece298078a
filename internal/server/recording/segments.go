package recording

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/client"
)

// segmentNameFormat takes the index at which the recovery began, and that of the checkpoint. Names sort by age.
const segmentNameFormat = "%020d-%020d.segment"

func formatSegmentName(recovery, firstIndex uint64) string {
	return fmt.Sprintf(segmentNameFormat, recovery, firstIndex)
}

// ParseSegmentName returns all but the size of the segment with the given file name.
func ParseSegmentName(name string) (segment client.RecordingSegment, isValid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &segment.Recovery, &segment.FirstIndex)
	segment.Name = formatSegmentName(segment.Recovery, segment.FirstIndex)
	return segment, err == nil && segment.Name == name
}

// ListSegments returns the segments in directory, oldest first.
func ListSegments(directory string) ([]client.RecordingSegment, error) {
	segments := []client.RecordingSegment{}
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return segments, nil
	}
	for _, file := range files {
		segment, isValid := ParseSegmentName(file.Name())
		if info, err := file.Info(); isValid && err == nil { // otherwise it has just been removed
			segment.Bytes = info.Size()
			segments = append(segments, segment)
		}
	}
	return segments, err
}

// A small region would otherwise gather thousands of files before it reaches Config.MaxBytes.
const maxRecoveries, maxSegments = 16, 256

// A recovery lasts until the next one, and each plan change begins a segment. The first segments hold what a report
// is about, and the last ones the present.
const firstSegmentCount, lastSegmentCount = 16, 8

// rankSegments orders segments by their value, and separates those in the middle of a recovery. The newest come first,
// except that the beginning of the latest recovery precedes what follows it: a few large plans would otherwise displace it.
func rankSegments(segments []client.RecordingSegment) (ranked, middle []client.RecordingSegment) {
	laterCounts := map[uint64]int{} // by recovery
	for index, segment := range slices.Backward(segments) {
		laterCounts[segment.Recovery]++
		isAmongFirst := index < firstSegmentCount || segments[index-firstSegmentCount].Recovery != segment.Recovery
		switch {
		case isAmongFirst && len(laterCounts) == 1:
			ranked = slices.Insert(ranked, min(1, len(ranked)), segment)
		case isAmongFirst || laterCounts[segment.Recovery] <= lastSegmentCount:
			ranked = append(ranked, segment)
		default:
			middle = append(middle, segment)
		}
	}
	return ranked, middle
}

func removeOldSegments(directory string, maxBytes int64, keptName string) error {
	segments, err := ListSegments(directory)
	ranked, removed := rankSegments(segments)
	var totalBytes int64
	recoveries := map[uint64]bool{}
	for index, segment := range ranked {
		totalBytes += segment.Bytes
		recoveries[segment.Recovery] = true
		if totalBytes > maxBytes || len(recoveries) > maxRecoveries || index >= maxSegments {
			removed = append(removed, segment)
		}
	}
	for _, segment := range removed {
		if segment.Name != keptName {
			err = errors.Join(err, os.Remove(filepath.Join(directory, segment.Name)))
		}
	}
	return err
}
