// Package analysis finds, from a manifest alone, what would keep a region from starting.
package analysis

import (
	"fmt"
	"io"
	"strings"
	"sync"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan"
)

// Verdict summarizes a Report.
type Verdict string

// Tight budgets, port conflicts, broken edges and single points of failure alone leave the verdict at VerdictPassed.
const (
	VerdictPassed  Verdict = "passed"
	VerdictFailed  Verdict = "failed"
	VerdictInvalid Verdict = "invalid"
)

// Report is the result of lumen check. No list is nil.
type Report struct {
	Verdict           Verdict      `json:"verdict"`
	Errors            []InputError `json:"errors"`
	OmittedErrorCount int          `json:"omitted_error_count"`
	Region            string       `json:"region"`
	ServiceCount      int          `json:"service_count"`
	InstanceCount     int          `json:"instance_count"`
	MachineCount      int          `json:"machine_count"`
	DomainCount       int          `json:"domain_count"`
	Refusals
	Infeasible    []Infeasibility `json:"infeasible"`
	TightBudgets  []TightBudget   `json:"tight_budgets"`
	PortConflicts PortConflicts   `json:"port_conflicts"`
	BrokenEdges   []Edge          `json:"broken_edges"`
	WaivedEdges   []Edge          `json:"waived_edges"`
	SinglePoints  SinglePoints    `json:"single_points_of_failure"`
	RandomLoss    RandomLoss      `json:"random_loss"`
}

// InputError is one defect of an input file.
type InputError struct {
	Location
	Message string `json:"message"`
}

// AnalyzeManifest runs every check on declared and its plan.
func AnalyzeManifest(declared *manifest.Manifest, compiled *plan.Plan) Report {
	var losses sync.WaitGroup
	var singlePoints SinglePoints
	var randomLoss RandomLoss
	losses.Go(func() {
		model := newLossModel(compiled)
		singlePoints, randomLoss = model.findSinglePoints(), model.assessRandomLoss(declared)
	})
	graph := plan.NewDeclaredGraph(declared)
	report := Report{
		Verdict:       VerdictPassed,
		Errors:        []InputError{},
		Region:        compiled.Region,
		ServiceCount:  len(compiled.Services),
		InstanceCount: len(compiled.Instances),
		MachineCount:  len(compiled.Machines),
		DomainCount:   len(compiled.Domains),
		Refusals:      findRefusals(graph, compiled),
		Infeasible:    findInfeasibilities(declared, compiled),
		TightBudgets:  findTightBudgets(compiled),
		PortConflicts: FindPortConflicts(declared, compiled),
		BrokenEdges:   locateEdges(graph, compiled, compiled.BrokenEdges),
		WaivedEdges:   locateEdges(graph, compiled, compiled.WaivedEdges),
	}
	losses.Wait()
	report.SinglePoints, report.RandomLoss = singlePoints, randomLoss
	if len(report.Refused)+len(report.Infeasible) > 0 {
		report.Verdict = VerdictFailed
	}
	return report
}

// ReportInputErrors returns the report of a manifest that did not load. Its other lists are empty.
func ReportInputErrors(list *input.ErrorList) Report {
	var empty manifest.Manifest
	report := AnalyzeManifest(&empty, plan.Compile(&empty))
	report.Verdict, report.OmittedErrorCount = VerdictInvalid, list.OmittedCount
	for _, listed := range list.Errors {
		report.Errors = append(report.Errors, InputError{Location(listed.Position), listed.Message})
	}
	return report
}

// WriteText writes the report of a valid manifest for an operator, verdict first.
func (r Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s\nRegion %s: %s, %s, %s, %s\n", r.formatVerdict(), r.Region,
		terminal.FormatQuantity(r.ServiceCount, "service"), terminal.FormatQuantity(r.InstanceCount, "instance"),
		terminal.FormatQuantity(r.MachineCount, "machine"), terminal.FormatQuantity(r.DomainCount, "domain"))
	if len(r.Refused) > 0 {
		fmt.Fprintln(output)
		r.Refusals.WriteText(output)
	}
	writeSection(output, fmt.Sprintf("Infeasible in any start order (%d)", len(r.Infeasible)), r.Infeasible, maxTextFindings)
	writeSection(output, fmt.Sprintf("Domains in which a restart may wait for a higher budget (%d)", len(r.TightBudgets)), r.TightBudgets, maxTextLines)
	r.PortConflicts.WriteText(output)
	writeSection(output, fmt.Sprintf("Soft edges broken to avoid a cycle (%d)", len(r.BrokenEdges)), r.BrokenEdges, maxTextLines)
	writeSection(output, fmt.Sprintf("Soft edges waived because the target is refused or blocked (%d)", len(r.WaivedEdges)), r.WaivedEdges, maxTextLines)
	r.RandomLoss.writeText(output)
	writeSection(output, "Machines whose loss leaves the most services unserved", r.SinglePoints.Machines, maxRankedLosses)
	writeSection(output, "Leaf domains whose loss leaves the most services unserved", r.SinglePoints.LeafDomains, maxRankedLosses)
	writeSection(output, "Parent domains whose loss leaves the most services unserved", r.SinglePoints.ParentDomains, maxRankedLosses)
}

func (r Report) formatVerdict() string {
	if r.Verdict == VerdictPassed {
		return "PASSED: no service is refused, and no budget or start limit is infeasible"
	}
	var findings []string
	if len(r.Refused) > 0 {
		findings = append(findings, fmt.Sprintf("%s refused, %d blocked", terminal.FormatQuantity(len(r.Refused), "service"), len(r.Blocked)))
	}
	if len(r.Infeasible) > 0 {
		findings = append(findings, terminal.FormatQuantity(len(r.Infeasible), "infeasible constraint"))
	}
	return "FAILED: " + strings.Join(findings, ", ")
}

func writeSection[T fmt.Stringer](output io.Writer, title string, items []T, limit int) {
	if len(items) > 0 {
		fmt.Fprintf(output, "\n%s:\n", title)
		writeLines(output, "  ", items, limit)
	}
}
