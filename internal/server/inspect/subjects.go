package inspect

import (
	"iter"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// rowsPerPrefetch keeps the prefetched rows within the first-level cache.
const rowsPerPrefetch = 512

// maxMatches bounds SearchResult.Matches.
const maxMatches = 50

// Search returns the services, domains and machines whose names contain query, and the instance that it names.
// KIND/TEXT searches one kind.
func (d *Diagnosis) Search(query string) *client.SearchResult {
	query = strings.ToLower(strings.TrimSpace(query))
	var exact, prefixed, others []target.Target
	if instance, err := target.ParseInLedger(d.state, query, target.Instance); err == nil {
		exact = append(exact, instance)
	}
	kinds := []target.Kind{target.Service, target.Domain, target.Machine}
	for _, kind := range kinds {
		if name, hasPrefix := strings.CutPrefix(query, kind.String()+"/"); hasPrefix {
			query, kinds = name, []target.Kind{kind}
			break
		}
	}
	for _, kind := range kinds {
		for subject := (target.Target{Kind: kind}); subject.IsWithin(d.plan); subject.ID++ {
			switch name := strings.ToLower(subject.GetName(d.plan)); {
			case d.isRemoved(subject):
			case name == query:
				exact = append(exact, subject)
			case strings.HasPrefix(name, query):
				prefixed = append(prefixed, subject)
			case strings.Contains(name, query):
				others = append(others, subject)
			}
		}
	}
	matches := slices.Concat(exact, prefixed, others)
	return &client.SearchResult{MatchCount: len(matches), Matches: column.Map(matches[:min(len(matches), maxMatches)], func(subject target.Target) client.Match {
		return client.Match{Subject: d.describeSubject(subject.Kind, subject.ID), Summary: d.summarizeSubject(subject)}
	})}
}

func (d *Diagnosis) isRemoved(subject target.Target) bool {
	return subject.Kind == target.Service && d.plan.Services[subject.ID].Admission == plan.Removed ||
		subject.Kind == target.Domain && d.plan.Domains[subject.ID].IsRemoved ||
		subject.Kind == target.Machine && d.plan.Machines[subject.ID].IsRemoved ||
		subject.Kind == target.Instance && d.plan.Instances[subject.ID].IsRemoved
}

func (d *Diagnosis) summarizeRemoved(subject target.Target) string {
	openCount := 0
	for id := range d.scanInstances(subject) {
		if d.state.GetInstance(id).Phase.IsOpen() {
			openCount++
		}
	}
	return formatText("removed from the plan; open grants: %d", openCount)
}

// scanInstances is Target.ListInstances with removed instances. For a domain or the region it goes by ID,
// which reads the tables sequentially.
func (d *Diagnosis) scanInstances(subject target.Target) iter.Seq[region.InstanceID] {
	switch subject.Kind {
	case target.Instance:
		return subject.ListInstances(d.plan)
	case target.Service:
		return slices.Values(d.plan.ListServiceInstances(region.ServiceID(subject.ID)))
	case target.Machine:
		return slices.Values(d.plan.ListHostedInstances(region.MachineID(subject.ID)))
	}
	isMember := d.markMachines(subject)
	return func(yield func(region.InstanceID) bool) {
		for id, placement := range d.plan.Instances {
			if isMember[placement.Machine] && !yield(region.InstanceID(id)) {
				return
			}
		}
	}
}

func (d *Diagnosis) markMachines(subject target.Target) []bool {
	isMember := make([]bool, len(d.plan.Machines))
	for machine := range subject.ListMachines(d.plan) {
		isMember[machine] = true
	}
	return isMember
}

// splitInstances divides scanInstances among workers, so that no two have instances of one service. Each worker gets
// lists that are valid until its next.
func (d *Diagnosis) splitInstances(subject target.Target) []iter.Seq[[]region.InstanceID] {
	if subject.Kind != target.Domain && subject.Kind != target.Region {
		return []iter.Seq[[]region.InstanceID]{slices.Chunk(slices.Collect(d.scanInstances(subject)), rowsPerPrefetch)}
	}
	isMember := d.markMachines(subject)
	return column.Map(d.shards, func(services []region.ServiceID) iter.Seq[[]region.InstanceID] {
		return func(yield func([]region.InstanceID) bool) {
			var members []region.InstanceID
			for _, service := range services {
				members = slices.DeleteFunc(append(members[:0], d.plan.ListServiceInstances(service)...), func(id region.InstanceID) bool {
					return !isMember[d.plan.Instances[id].Machine]
				})
				if !yield(members) {
					return
				}
			}
		}
	})
}

func (d *Diagnosis) getTally(subject target.Target) *tally {
	switch subject.Kind {
	case target.Domain:
		return &d.byDomain[subject.ID]
	case target.Machine:
		return d.countHosted(region.MachineID(subject.ID))
	case target.Service:
		return &d.byService[subject.ID]
	case target.Instance:
		sum := &tally{}
		d.countInstance(region.InstanceID(subject.ID), &machineLoad{}, sum)
		return sum
	default:
		return &d.region
	}
}

// summarizeSubject describes the state of a subject, without its name.
func (d *Diagnosis) summarizeSubject(subject target.Target) string {
	if id := region.InstanceID(subject.ID); subject.IsReplacement() {
		return formatText("on %s, it replaces %s and %s", d.plan.Machines[d.state.GetPlacement(id).Machine].Name, d.plan.FormatInstance(id.Original()), d.summarizeReplacement(id))
	}
	sum := d.getTally(subject)
	instances := "instances: " + formatInstanceCounts(sum.InstanceCounts)
	if d.isRemoved(subject) {
		return d.summarizeRemoved(subject)
	}
	switch subject.Kind {
	case target.Instance:
		return d.summarizeInstance(region.InstanceID(subject.ID))
	case target.Service:
		id := region.ServiceID(subject.ID)
		if count := d.state.ReadySet().CountReadyReplacements(id); count > 0 {
			instances += formatText("; replacements: %d ready", count)
		}
		if !d.state.ReadySet().IsServiceReady(id) {
			return formatText("below min_ready %d; %s", d.state.GetMinReady(id), instances)
		}
		return "ready; " + instances
	case target.Machine:
		state := "confirmed"
		if sum.machines.Confirmed == 0 {
			state = "silent for " + formatSeconds(d.getSilence(region.MachineID(subject.ID)))
		}
		state += describePowerEvidence(d.state.GetMachine(region.MachineID(subject.ID)))
		return formatText("%s, in domain %s; %s", state, d.plan.Domains[d.plan.Machines[subject.ID].Domain].Name, instances)
	case target.Domain:
		id := region.DomainID(subject.ID)
		return formatText("%v of %v W; machines: %s; %s", d.state.GetDraw(id).Watts(), d.state.GetBudget(id).Watts(), formatMachineCounts(sum.machines), instances)
	default:
		return "machines: " + formatMachineCounts(sum.machines) + "; " + instances
	}
}

func (d *Diagnosis) summarizeInstance(id region.InstanceID) string {
	machine, phase := d.plan.Instances[id].Machine, d.state.GetInstance(id).Phase
	name := d.plan.Machines[machine].Name
	switch {
	case !d.state.ReadySet().IsConfirmed(machine):
		return "not ready, on the silent machine " + name
	case phase.IsReady():
		return formatText("ready (%s) on %s", phase, name)
	case phase == region.PhaseIdle:
		return "waiting for a grant on " + name
	default:
		return formatText("%s on %s", phase, name)
	}
}
