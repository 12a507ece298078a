package protocol

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestMergedUpdateKeepsAssignmentsAndTheNewestAcknowledgements(t *testing.T) {
	older := &Update{Assignments: []Assignment{{Machine: 3}}, Acknowledgements: []Acknowledgement{{1, 5, 9}, {2, 5, 1}, {3, 5, 4}}, CommitIndex: 7}
	newer := &Update{IsPartial: true, Acknowledgements: []Acknowledgement{{2, 5, 2}, {1, 8, 0}}, CommitIndex: 8}
	actual, err := DecodeUpdate(MergeUpdates(older, newer).Encode())
	if err != nil {
		t.Fatal(err)
	}
	expected := &Update{Assignments: older.Assignments, Acknowledgements: []Acknowledgement{{1, 8, 0}, {2, 5, 2}, {3, 5, 4}}, CommitIndex: 8}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("MergeUpdates(complete, partial) (-expected +actual):\n%s", difference)
	}
	if actual := MergeUpdates(newer, older); actual != older {
		t.Errorf("MergeUpdates(partial, complete) = %+v, expected the complete update", actual)
	}
}
