package repair

import (
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

func buildLog(firstIndex region.LedgerIndex, term region.Term, batches ...ledger.Batch) (stored consensus.StoredLog) {
	for i, batch := range batches {
		stored.Entries = append(stored.Entries, consensus.Committed{Index: firstIndex + region.LedgerIndex(i), Term: term, Data: batch.Encode()})
	}
	return stored
}

func TestIntactLogOfNewestTermGivesTheState(t *testing.T) {
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines)
	termStart, pause := ledger.Batch{TermStart: ledger.TermStartCold}, ledger.Batch{Controls: []ledger.Control{{Action: ledger.ActionPause}}}
	for name, other := range map[string]consensus.StoredLog{
		"gap":                  buildLog(3, 2, ledger.Batch{}, ledger.Batch{}),
		"gap and another plan": buildLog(4, 3, termStart, ledger.Batch{Suspensions: []region.MachineID{9}}),
		"earlier term":         buildLog(2, 1, termStart, ledger.Batch{}, ledger.Batch{}),
	} {
		r := &Recovery{plan: compiled, logs: []consensus.StoredLog{other, buildLog(2, 2, termStart, pause)}}
		if err := r.replayLogs(compiled); err != nil || !r.lostState.IsPaused() {
			t.Errorf("%s: the pause of the intact log is lost; error: %v", name, err)
		}
	}
}

func TestReusedDomainRowInheritsNoBudget(t *testing.T) {
	former := regiontest.CompilePlan(t, `domains: [{name: lab, budget_watts: 5}]`)
	r := &Recovery{plan: regiontest.CompilePlan(t, `domains: [{name: hall, budget_watts: 5000}]`), logs: []consensus.StoredLog{{}}}
	if err := r.replayLogs(former); err != nil || r.budgets[0] != 5000*region.Watt {
		t.Errorf("the budgets are %v, %v, expected 5000 W", r.budgets, err)
	}
}

func TestUncommittedEntryOfRunningNodeRefusesRecovery(t *testing.T) {
	if (&Recovery{lastIndex: 7}).checkLogLengths([]client.NodeStatus{{CommitIndex: 7, LastIndex: 8}}) == nil {
		t.Error("a log up to index 8 is accepted beside sources that end at 7")
	}
}

func TestRecoveryReinstatesNoRetiredAuthority(t *testing.T) {
	first, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	second, err := first.NewSuccessor()
	if err != nil {
		t.Fatal(err)
	}
	both, onlySecond := string(second.RootsPEM), string(second.KeyPair.Certificate)
	for name, test := range map[string]struct {
		authority        *pki.Authority
		survey           membership.SurveyResult
		stored, expected string // expected is empty for a refusal
	}{
		"retired in the log":    {first, membership.SurveyResult{}, onlySecond, ""},
		"retired on agents":     {first, membership.SurveyResult{RefusalCount: 1}, "", ""},
		"finished in the log":   {second, membership.SurveyResult{}, onlySecond, onlySecond},
		"finished on agents":    {second, membership.SurveyResult{AnsweringMachines: []region.MachineID{0}, SingleAuthorityCount: 1}, both, onlySecond},
		"rotating, with first":  {first, membership.SurveyResult{}, both, both},
		"rotating, with second": {second, membership.SurveyResult{}, both, both},
	} {
		r := &Recovery{trust: pki.Trust{RootsPEM: test.stored}, survey: test.survey}
		if err := r.checkAuthority(test.authority); (err != nil) != (test.expected == "") || err == nil && r.selectRoots(test.authority) != test.expected {
			t.Errorf("%s: unexpected CAs, or error %v", name, err)
		}
	}
}
