package consensus

import (
	"testing"
	"time"
)

func TestFullLinksCauseNoElection(t *testing.T) {
	for seed := range uint64(10) {
		s := startSimulation(t, seed, 5, 5, 0)
		s.queueDelay = 90 * time.Millisecond
		s.runFor(2 * time.Second)
		s.stallRate = 0.1
		termCount := len(s.checker.ledTerms)
		if s.runFor(30 * time.Second); len(s.checker.ledTerms) != termCount {
			t.Errorf("seed %d: %d leaders in 30 s, expected none that is new", seed, len(s.checker.ledTerms)-termCount)
		}
		s.requireProgress(t)
	}
}
