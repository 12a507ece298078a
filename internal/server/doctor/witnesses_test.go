package doctor

import (
	"slices"
	"testing"

	"lumen.example/lumen.git/internal/consensus"
)

func TestA9WitnessCheckNamesADomainWithMostWitnessesAndFailedOnes(t *testing.T) {
	status := consensus.Status{FailedWitnesses: []string{"m2 failed"}, Configuration: consensus.Configuration{
		Witnesses: []consensus.Witness{{Machine: 0, Name: "m0"}, {Machine: 1, Name: "m1"}, {Machine: 2, Name: "m2"}},
	}}
	actual := CheckWitnesses(status, consensus.WitnessDomains{0: "hall-3", 1: "hall-3", 2: "hall-1"}, nil, nil).Findings
	if expected := []string{"m2 failed", "hall-3 powers a ledger node and 2 of 3 witnesses: m0, m1"}; !slices.Equal(actual, expected) {
		t.Errorf("findings = %q, expected %q", actual, expected)
	}
}
