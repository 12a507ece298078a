package report

import (
	"slices"

	"lumen.example/lumen.git/internal/rehearsal/verify"
)

// Status says what a record shows about a promise.
type Status string

// The statuses.
const (
	StatusHeld       Status = "held"
	StatusPartlyHeld Status = "partly_shown" // no violation in the part that the record can show
	StatusNotShown   Status = "not_shown"
	StatusViolated   Status = "violated"
)

// Verdict is the result of lumen verify, with what it does and does not prove.
type Verdict struct {
	verify.Report
	Promises []Promise `json:"promises"`
	// Limitations lists what this particular record lacks.
	Limitations []string `json:"limitations"`
}

// Promise is the verdict on one of P1 to P6.
type Promise struct {
	Promise string `json:"promise"`
	Title   string `json:"title"`
	Status  Status `json:"status"`
	Basis   string `json:"basis"`
}

type coverage struct {
	status Status
	basis  string
}

var (
	everyStart      = coverage{StatusHeld, "Checked at the start of every process."}
	everyModelStart = coverage{StatusHeld, "Checked at every simulated start."}
)

// promiseCoverage says what each kind of record can show.
var promiseCoverage = []struct {
	promise, title string
	byKind         map[Kind]coverage
}{
	{"P1", "Dependencies are ready first", map[Kind]coverage{
		KindDrill: everyStart, KindSimulation: everyModelStart,
		KindLedger: {StatusHeld, "Checked at every grant, against the ready records. Launches are not recorded."},
	}},
	{"P2", "Budgets and start limits hold", map[Kind]coverage{
		KindDrill: everyStart, KindSimulation: everyModelStart,
		KindLedger: {StatusHeld, "Checked at every grant, in declared watts. Power is not measured."},
	}},
	{"P3", "No lost record, no duplicate", map[Kind]coverage{
		KindDrill:      {StatusHeld, "Checked on processes, acknowledged reports and each node's entries."},
		KindSimulation: {StatusPartlyHeld, "Duplicates were checked. Consensus and disks are not simulated."},
		KindLedger:     {StatusPartlyHeld, "Generations were checked. The ledger cannot show its own lost records, or a second process."},
	}},
	{"P4", "Only soft edges break cycles", map[Kind]coverage{
		KindDrill: everyStart, KindSimulation: everyModelStart,
		KindLedger: {StatusPartlyHeld, "Grants to refused and blocked services were checked. Waits for soft edges were not."},
	}},
	{"P5", "Discovery is fresh and never guesses", map[Kind]coverage{
		KindDrill:      {StatusHeld, "Checked on the lookups of the drill's clients."},
		KindSimulation: {StatusNotShown, "Discovery is not simulated."},
		KindLedger:     {StatusNotShown, "Agents answer lookups, and record none."},
	}},
	{"P6", "Lumen itself keeps running", map[Kind]coverage{
		KindDrill:      {StatusPartlyHeld, "Exits of ledger nodes and agents were checked. What your hosts need to boot was not."},
		KindSimulation: {StatusNotShown, "No Lumen process runs."},
		KindLedger:     {StatusNotShown, "The ledger cannot tell a crash from a loss of power or of the network."},
	}},
}

func newVerdict(kind Kind, checked verify.Report, hasAlarm bool) Verdict {
	verdict := Verdict{Report: checked, Limitations: []string{}}
	for _, row := range promiseCoverage {
		shown := row.byKind[kind]
		if slices.ContainsFunc(checked.FirstViolations, func(violation verify.Violation) bool { return violation.Promise == row.promise }) {
			shown.status = StatusViolated
		} else if row.promise == "P5" && kind == KindDrill && checked.LookupsChecked == 0 {
			shown = coverage{StatusNotShown, "No lookup was answered."}
		} else if row.promise == "P2" && kind == KindLedger && hasAlarm {
			shown = coverage{StatusNotShown, "The grants were checked without the watts of a machine that was believed off, and was on."}
		}
		verdict.Promises = append(verdict.Promises, Promise{row.promise, row.title, shown.status, shown.basis})
	}
	return verdict
}

// addLimitations notes that some grants were not checked, so that no promise is shown in full.
func (v *Verdict) addLimitations(limitations []string) {
	v.Limitations = append(v.Limitations, limitations...)
	for i := range v.Promises {
		if len(limitations) > 0 && v.Promises[i].Status == StatusHeld {
			v.Promises[i].Status = StatusPartlyHeld
		}
	}
}
