package control

import (
	"testing"
	"time"

	"lumen.example/lumen.git/client"
)

func TestRepeatOfAFenceMayHaveAnotherObservedIndex(t *testing.T) {
	computeDigest := func(target string, observedIndex uint64) uint64 {
		attribution, err := AttributeControl(client.Control{Action: client.ActionFence, Target: target, ObservedIndex: observedIndex, RequestID: "id", Reason: "test"}, "operator", time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		return attribution.RequestDigest
	}
	if first := computeDigest("m1", 5); computeDigest("m1", 9) != first || computeDigest("m2", 5) == first {
		t.Error("the digest depends on observed_index, or not on target")
	}
}
