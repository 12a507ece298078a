package analysis

import (
	"fmt"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// InfeasibilityKind names the constraint that no schedule can meet.
type InfeasibilityKind string

// The values of Infeasibility.Kind.
const (
	KindIdleWatts     InfeasibilityKind = "idle_watts"
	KindStartWatts    InfeasibilityKind = "start_watts"
	KindStartTogether InfeasibilityKind = "start_together"
	KindRunWatts      InfeasibilityKind = "run_watts"
	KindNoInstances   InfeasibilityKind = "no_instances"
	KindLeftOut       InfeasibilityKind = "left_out" // no proof: the scheduler finds no order
)

// Infeasibility is a proof that some admitted instance cannot start, in any order of starts.
type Infeasibility struct {
	Kind    InfeasibilityKind `json:"kind"`
	Service string            `json:"service,omitempty"`
	Domain  string            `json:"domain,omitempty"`
	Message string            `json:"message"`
	Location
}

// String returns FILE:LINE: MESSAGE.
func (i Infeasibility) String() string { return fmt.Sprintf("%v: %s", i.Location, i.Message) }

type feasibilityChecker struct {
	declared        *manifest.Manifest // may be nil
	compiled        *plan.Plan
	tightestDomains []*plan.Domain // by machine
	findings        []Infeasibility
}

// FindPlanInfeasibilities checks the plan of a running cluster. Its findings have no Location.
func FindPlanInfeasibilities(compiled *plan.Plan) []Infeasibility {
	return findInfeasibilities(nil, compiled)
}

// FindLeftOutServices takes the instances that the scheduler would start. declared may be nil.
func FindLeftOutServices(declared *manifest.Manifest, compiled *plan.Plan, feasible *bitset.BitSet) []Infeasibility {
	checker := feasibilityChecker{declared: declared, compiled: compiled, findings: []Infeasibility{}}
	for _, id := range compiled.Order {
		instances := compiled.Services[id].Instances
		leftOut := slices.DeleteFunc(slices.Clone(instances), func(instance region.InstanceID) bool { return feasible.Test(uint(instance)) })
		if len(leftOut) > 0 {
			checker.reportService(KindLeftOut, id, "a cold start would leave out %d of its %d instances, since the scheduler finds no order that fits the budgets", len(leftOut), len(instances))
		}
	}
	return checker.findings
}

func findInfeasibilities(declared *manifest.Manifest, compiled *plan.Plan) []Infeasibility {
	checker := feasibilityChecker{declared, compiled, findTightestDomains(compiled), []Infeasibility{}}
	checker.checkDomains()
	for id := range region.ServiceID(len(compiled.Services)) {
		switch service := &compiled.Services[id]; {
		case service.Admission != plan.Admitted:
		case len(service.Instances) == 0:
			checker.checkEmptyService(id)
		default:
			checker.checkSingleStarts(id)
			checker.checkGroup(id)
		}
	}
	return checker.findings
}

func (c *feasibilityChecker) reportDomain(kind InfeasibilityKind, id int, format string, arguments ...any) {
	domain, location := &c.compiled.Domains[id], Location{}
	if c.declared != nil {
		location = Location(c.declared.Domains[id].Position)
	}
	c.findings = append(c.findings, Infeasibility{
		Kind: kind, Domain: domain.Name, Location: location,
		Message: fmt.Sprintf("domain %q: %s", domain.Name, fmt.Sprintf(format, arguments...)),
	})
}

func (c *feasibilityChecker) reportService(kind InfeasibilityKind, id region.ServiceID, format string, arguments ...any) {
	service, location := &c.compiled.Services[id], Location{}
	if c.declared != nil {
		location = Location(c.declared.Services[id].Position)
	}
	c.findings = append(c.findings, Infeasibility{
		Kind: kind, Service: service.Name, Location: location,
		Message: fmt.Sprintf("service %q: %s", service.Name, fmt.Sprintf(format, arguments...)),
	})
}

// getHeadroom returns what a domain has for instances. It is negative if idle_watts exceeds the budget.
func getHeadroom(domain *plan.Domain) region.Milliwatts { return domain.Budget - domain.IdleWatts }

// chooseTighter returns the domain with less headroom. current may be nil.
func chooseTighter(current, candidate *plan.Domain) *plan.Domain {
	if current == nil || getHeadroom(candidate) < getHeadroom(current) {
		return candidate
	}
	return current
}

// findTightestDomains returns, for each machine, the enclosing domain with the least headroom.
func findTightestDomains(compiled *plan.Plan) []*plan.Domain {
	tightest := make([]*plan.Domain, len(compiled.Machines))
	for id := range tightest {
		for _, ancestor := range compiled.Domains[compiled.Machines[id].Domain].Path {
			tightest[id] = chooseTighter(tightest[id], &compiled.Domains[ancestor])
		}
	}
	return tightest
}

func formatHeadroom(domain *plan.Domain) string {
	return fmt.Sprintf("domain %q has %v watts above idle_watts", domain.Name, max(0, getHeadroom(domain)))
}

// steadyLoad describes the admitted instances of a subtree that keep running.
type steadyLoad struct {
	runWatts region.Milliwatts
	minSurge region.Milliwatts // the least start_watts less run_watts, or noSurge without instances
}

const noSurge = math.MaxInt64

func (l *steadyLoad) addLoad(other steadyLoad) {
	*l = steadyLoad{l.runWatts + other.runWatts, min(l.minSurge, other.minSurge)}
}

func sumSteadyLoads(compiled *plan.Plan) []steadyLoad {
	direct := slices.Repeat([]steadyLoad{{minSurge: noSurge}}, len(compiled.Domains))
	subtrees := slices.Clone(direct)
	for _, instance := range compiled.Instances {
		if service := &compiled.Services[instance.Service]; !instance.IsRemoved && service.Admission == plan.Admitted && service.Type != manifest.TypeOneshot {
			direct[compiled.GetDomain(instance.Machine)].addLoad(steadyLoad{service.RunWatts, service.StartWatts - service.RunWatts})
		}
	}
	for id, load := range direct {
		for _, ancestor := range compiled.Domains[id].Path {
			subtrees[ancestor].addLoad(load)
		}
	}
	return subtrees
}

func (c *feasibilityChecker) checkDomains() {
	for id, load := range sumSteadyLoads(c.compiled) {
		domain := &c.compiled.Domains[id]
		switch remaining := getHeadroom(domain) - load.runWatts; {
		case getHeadroom(domain) < 0:
			c.reportDomain(KindIdleWatts, id, "idle_watts %v exceeds budget_watts %v, so nothing in it can start", domain.IdleWatts, domain.Budget)
		case remaining < 0:
			c.reportDomain(KindRunWatts, id, "idle_watts %v plus run_watts %v exceeds budget_watts %v, so not all of its instances can run",
				domain.IdleWatts, load.runWatts, domain.Budget)
		case load.minSurge != noSurge && load.minSurge > remaining:
			c.reportDomain(KindRunWatts, id, "idle_watts %v plus run_watts %v leaves %v of budget_watts %v, and the last instance to start needs at least %v",
				domain.IdleWatts, load.runWatts, remaining, domain.Budget, load.minSurge)
		}
	}
}

func (c *feasibilityChecker) checkSingleStarts(id region.ServiceID) {
	service := &c.compiled.Services[id]
	var tightest *plan.Domain
	infeasibleCount := 0
	for _, instance := range service.Instances {
		domain := c.tightestDomains[c.compiled.Instances[instance].Machine]
		// A negative headroom is reported once, for the domain.
		if getHeadroom(domain) >= 0 && service.StartWatts > getHeadroom(domain) {
			tightest = chooseTighter(tightest, domain)
			infeasibleCount++
		}
	}
	if infeasibleCount > 0 {
		c.reportService(KindStartWatts, id, "start_watts %v never fits for %d of %s (min_ready %d): %s",
			service.StartWatts, infeasibleCount, terminal.FormatQuantity(len(service.Instances), "instance"), service.MinReady, formatHeadroom(tightest))
	}
}

// checkEmptyService ignores edges with machine scope, which wait only for instances that exist.
func (c *feasibilityChecker) checkEmptyService(id region.ServiceID) {
	var dependents NameList
	for _, edgeID := range c.compiled.Services[id].Dependents {
		if edge := c.compiled.Edges[edgeID]; !edge.Soft && !edge.MachineScope {
			dependents.addName(c.compiled.Services[edge.From].Name)
		}
	}
	if dependents.Count > 0 {
		c.reportService(KindNoInstances, id, "it has no instances and is a hard dependency of %v", dependents)
	}
}
