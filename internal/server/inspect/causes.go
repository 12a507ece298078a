package inspect

import (
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

// causeRule turns one kind of blocker into a client.Cause.
type causeRule struct {
	kind     client.CauseKind
	subject  target.Kind
	describe func(d *Diagnosis, found *blocker, name string) (summary string, suggestions []client.Remedy)
}

var causeRules = [blockerKindCount]causeRule{
	nextWave:             {client.CauseReservation, target.Region, (*Diagnosis).describeNextWave},
	unheard:              {client.CauseUnheard, target.Region, (*Diagnosis).describeUnheard},
	unheardDependency:    {client.CauseUnheard, target.Machine, (*Diagnosis).describeUnheardDependency},
	noCaller:             {client.CauseNoCaller, target.Service, (*Diagnosis).describeMissingCaller},
	preparing:            {client.CausePreparation, target.Service, (*Diagnosis).describePreparing},
	starting:             {client.CauseStarting, target.Service, (*Diagnosis).describeStarting},
	machineLimits:        {client.CauseStartLimit, target.Region, describeAs("starts queue for the max_starts of their machines")},
	launchBacklogs:       {client.CauseStartLimit, target.Region, describeAs("starts queue for machines whose agents lack CPU time, and launch slowly")},
	machineLimit:         {client.CauseStartLimit, target.Machine, (*Diagnosis).describeLimit},
	serviceLimit:         {client.CauseStartLimit, target.Service, (*Diagnosis).describeLimit},
	dependentLimit:       {client.CauseStartLimit, target.Service, (*Diagnosis).describeLimit},
	dependentLoad:        {client.CauseStartLimit, target.Service, (*Diagnosis).describeLimit},
	window:               {client.CauseWindow, target.Service, (*Diagnosis).describeWindowBlocker},
	collapse:             {client.CauseCollapse, target.Service, (*Diagnosis).describeWindowBlocker},
	undeclaredDependency: {client.CauseUndeclaredDependency, target.Service, (*Diagnosis).describeUndeclaredDependency},
	suspectedCycle:       {client.CauseSuspectedCycle, target.Service, (*Diagnosis).describeSuspectedCycle},
	reservation:          {client.CauseReservation, target.Domain, (*Diagnosis).describeReservation},
	budget:               {client.CauseBudget, target.Domain, (*Diagnosis).describeBudget},
	softDependency:       {client.CauseSoftDependency, target.Service, (*Diagnosis).describeSoftDependency},
	replacing:            {client.CauseReplacement, target.Service, (*Diagnosis).describeReplacing},
	replacementDue:       {client.CauseReplacementDue, target.Service, (*Diagnosis).describeDueReplacement},
	replaced:             {client.CauseReplaced, target.Service, (*Diagnosis).describeReplaced},
	unplacedReplacement:  {client.CauseReplacementUnplaced, target.Service, (*Diagnosis).describeUnplacedReplacement},
	failingReplacement:   {client.CauseReplacementFailing, target.Service, (*Diagnosis).describeFailingReplacement},
	darkMachine:          {client.CauseDarkMachine, target.Machine, (*Diagnosis).describeOutage},
	darkDomain:           {client.CauseDarkDomain, target.Domain, (*Diagnosis).describeOutage},
	rebootLoop:           {client.CauseRebootLoop, target.Machine, (*Diagnosis).describeRebootLoop},
	slowPreparation:      {client.CauseSlowPreparation, target.Service, (*Diagnosis).describeSlowPreparation},
	slowStart:            {client.CauseSlowStart, target.Service, (*Diagnosis).describeSlowStart},
	failingProbe:         {client.CauseFailingProbe, target.Service, (*Diagnosis).describeFailingProbe},
	strandedPower:        {client.CauseStrandedPower, target.Domain, (*Diagnosis).describeStrandedPower},
	shortage:             {client.CauseBudget, target.Domain, (*Diagnosis).describeShortage},
	crashLoop:            {client.CauseCrashLoop, target.Service, (*Diagnosis).describeCrashLoop},
	heldPort:             {client.CauseHeldPort, target.Service, (*Diagnosis).describeHeldPort},
	predecessorRuns:      {client.CausePredecessor, target.Service, (*Diagnosis).describePredecessor},
	downtimeHold:         {client.CauseDowntime, target.Service, (*Diagnosis).describeDowntimeHold},
	noInstances:          {client.CauseNoInstances, target.Service, (*Diagnosis).describeNoInstances},
	cycle:                {client.CauseCycle, target.Service, (*Diagnosis).describeRefusal},
	closedGate:           {client.CauseGate, target.Region, (*Diagnosis).describeClosedGate},
	paused:               {client.CausePause, target.Region, (*Diagnosis).describePause},
	stopOrder:            {client.CauseStopOrder, target.Region, (*Diagnosis).describeStopOrders},
	handedOver:           {client.CauseStandby, target.Region, (*Diagnosis).describeHandover},
}

func (d *Diagnosis) describeBlocker(found *blocker) client.Blocker {
	rule := causeRules[found.kind]
	cause := client.Cause{Kind: rule.kind, Subject: d.describeSubject(rule.subject, found.subject)}
	cause.Summary, cause.Remedies = rule.describe(d, found, cause.Subject.Name)
	if found.isAboutReplacement() {
		cause.Instance = d.plan.FormatInstance(d.services[found.subject].replacement.instance)
	} else if found.kind != cycle && found.instanceCount > 0 {
		cause.Instance = d.plan.FormatInstance(found.instance)
	}
	if found.similarCount > 0 {
		cause.Summary += formatText("; %d more cases are alike, and none keeps a service below min_ready", found.similarCount)
	}
	return client.Blocker{
		Cause: cause, IsStall: found.isStall, SimilarCount: found.similarCount, WaitingServices: found.serviceCount, WaitingInstances: found.instanceCount,
	}
}

func describeAs(summary string) func(*Diagnosis, *blocker, string) (string, []client.Remedy) {
	return func(*Diagnosis, *blocker, string) (string, []client.Remedy) { return summary, nil }
}

func (d *Diagnosis) describeNextWave(found *blocker, _ string) (string, []client.Remedy) {
	if !found.isOverdue {
		return "starts queue behind others that rank higher", nil
	}
	return "the scheduler holds the remaining capacity for a start_together group, or back from slow services" + d.nameSlowHolder(&d.region),
		d.listSlowHolderSuggestions(&d.region)
}

func (d *Diagnosis) describeUnheard(found *blocker, _ string) (string, []client.Remedy) {
	summary := "grants wait until the leader has heard every confirmed machine again"
	if machine := d.state.GetPlacement(found.instance).Machine; d.state.GetMachine(machine).Status == ledger.StatusUnheard {
		summary += ", such as " + d.plan.Machines[machine].Name
	}
	return summary, nil
}

func (d *Diagnosis) describeUnheardDependency(found *blocker, name string) (string, []client.Remedy) {
	return formatText("a dependency of %s is ready on machine %s, which the leader has not heard with a current view; "+
		"if that lasts, its agent gets no updates or cannot fetch the plan", d.plan.GetService(found.instance).Name, name), nil
}

func (d *Diagnosis) describeStarting(found *blocker, name string) (string, []client.Remedy) {
	id := region.ServiceID(found.subject)
	service, sum := &d.plan.Services[id], &d.byService[id]
	return formatText("%s is starting: %d ready of min_ready %d, %d in progress, start_estimate %v",
		name, d.state.ReadySet().CountReady(id), d.state.GetMinReady(id), sum.Starting, service.StartEstimate), nil
}

func (d *Diagnosis) describeLimit(found *blocker, name string) (string, []client.Remedy) {
	var sum *tally
	var summary, warmups string
	switch found.kind {
	case machineLimit:
		sum, summary = d.countHosted(region.MachineID(found.subject)), formatText("max_starts %d of machine %s", d.plan.Machines[found.subject].MaxStarts, name)
	case serviceLimit:
		sum, summary = &d.byService[found.subject], formatText("max_starts %d of %s", d.plan.Services[found.subject].MaxStarts, name)
	default:
		limit := manifest.NewDependentLimitID(region.ServiceID(found.subject), found.kind == dependentLoad)
		sum, summary = &d.byDependency[limit], formatText("%s %d of %s", limit.Key(), d.plan.GetDependentLimit(limit), name)
		if count := d.state.CountLimitHolders(limit) - sum.Starting - sum.Preparing; limit.IsLoad() && count > 0 {
			warmups = " and " + terminal.FormatQuantity(count, "warmup")
		}
	}
	summary += " is held by " + terminal.FormatQuantity(sum.Starting, "start") + warmups + formatPart(sum.Preparing, "being prepared")
	if !found.isOverdue {
		return summary, nil
	}
	suggestions := d.listSlowHolderSuggestions(sum)
	// If several starts hold the limit and none finishes, they may be overloading what it protects.
	if sum.Starting <= 1 {
		suggestions = append(suggestions, newApplySuggestion("raising the limit", "raise a start limit of "+name))
	} else if found.kind != machineLimit {
		lowering := newApplySuggestion("lowering the limit", "lower a start limit of "+name)
		lowering.Condition = "if these starts cause an overload, " + lowering.Condition
		suggestions = append(suggestions, lowering)
	}
	return summary + d.nameSlowHolder(sum), suggestions
}

func (d *Diagnosis) nameSlowHolder(sum *tally) string {
	if sum.Slow == 0 {
		return ""
	}
	return formatText("; %s has been starting for %s", d.plan.FormatInstance(sum.slowInstance), formatSeconds(d.getAge(sum.slowInstance)))
}

func (d *Diagnosis) describeReservation(found *blocker, name string) (string, []client.Remedy) {
	domain := region.DomainID(found.subject)
	summary := formatText("the scheduler reserves the rest of the budget of %s for starts that would not fit later", name)
	if count := d.byDomain[domain].OnSilentMachines; count > 0 {
		summary += ", such as those of " + terminal.FormatQuantity(count, "instance") + " on silent machines"
		summary += formatText(", until they have been silent for replace_after %v", d.plan.ReplaceAfter)
	}
	return summary, d.listBudgetSuggestions(domain, found.instance)
}

func (d *Diagnosis) describeBudget(found *blocker, name string) (string, []client.Remedy) {
	domain := region.DomainID(found.subject)
	sum := &d.byDomain[domain]
	summary := formatText("the budget of %s is in use: %v of %v W, with %v W in starts and warmups",
		name, d.state.GetDraw(domain).Watts(), d.state.GetBudget(domain).Watts(), sum.startingWatts.Watts())
	if !found.isOverdue {
		return summary, nil
	}
	return summary + d.nameSlowHolder(sum), append(d.listSlowHolderSuggestions(sum), d.listBudgetSuggestions(domain, found.instance)...)
}

func (d *Diagnosis) describeShortage(found *blocker, name string) (string, []client.Remedy) {
	domain := region.DomainID(found.subject)
	lostPower, suggestions := d.describeLostPower(domain)
	stoppedPower, releases := d.describeStoppedPower(domain)
	return formatText("the budget of %s is too low: it is %v W, and all its instances need %v W, so %s is not admitted%s%s",
			name, d.state.GetBudget(domain).Watts(), d.getSufficientBudget(domain).Watts(), d.plan.FormatInstance(found.instance), lostPower, stoppedPower),
		slices.Concat(suggestions, releases, d.listBudgetSuggestions(domain, found.instance))
}

func (d *Diagnosis) describeStrandedPower(found *blocker, name string) (string, []client.Remedy) {
	domain := region.DomainID(found.subject)
	sum := &d.byDomain[domain]
	return formatText("silent machines hold %v W of the %v W budget of %s, and %s needs %v W; %s holds %v W",
			sum.strandedWatts.Watts(), d.state.GetBudget(domain).Watts(), name, d.plan.FormatInstance(found.instance),
			d.plan.GetService(found.instance).StartWatts.Watts(), d.plan.Machines[sum.strandedMachine].Name, sum.maxStrandedWatts.Watts()),
		append([]client.Remedy{d.newFenceSuggestion(d.findOutage(sum.strandedMachine))}, d.listBudgetSuggestions(domain, found.instance)...)
}

func (d *Diagnosis) describeSoftDependency(found *blocker, name string) (summary string, suggestions []client.Remedy) {
	service := &d.plan.Services[found.subject]
	for _, id := range service.Dependencies {
		edge := d.plan.Edges[id]
		if !edge.Soft || !d.isEdgeInForce(id) || !d.isDelayedAbnormally(edge) || len(suggestions) == maxSuggestions {
			continue
		}
		dependency := d.plan.Services[edge.To].Name
		if suggestions == nil {
			summary = formatText("%s waits up to soft_timeout %v for %s, which is held up", name, service.SoftTimeout, dependency)
		}
		suggestions = append(suggestions, newWaiveSuggestion(name, dependency))
	}
	return summary, suggestions
}

func (d *Diagnosis) isDelayedAbnormally(edge plan.Edge) bool {
	if !edge.MachineScope {
		return d.blockers[d.services[edge.To].blocker].isAbnormal()
	}
	return slices.ContainsFunc(d.plan.Services[edge.To].Instances, func(id region.InstanceID) bool { return d.blockers[d.getInstanceBlocker(id)].isAbnormal() })
}

func (d *Diagnosis) describeOutage(found *blocker, name string) (string, []client.Remedy) {
	silence := formatSeconds(d.getSilence(d.plan.Instances[found.instance].Machine))
	summary := formatText("machine %s has been silent for %s", name, silence)
	if found.kind == darkDomain {
		summary = formatText("all %d machines of domain %s have been silent for %s", d.byDomain[found.subject].machines.Total, name, silence)
	}
	if !found.isOverdue && !d.isSuperseded(found) {
		return summary + ", and may still be booting", nil
	}
	if found.kind == darkMachine && d.isFenced(found) {
		summary += ", and is fenced"
	}
	needed := d.listNeededInstances(found.blockerKey)
	if len(needed) > 0 {
		service := d.plan.Instances[needed[0]].Service
		summary += formatText("; that keeps %s below min_ready %d", d.plan.Services[service].Name, d.state.GetMinReady(service))
	}
	return summary, d.listOutageSuggestions(found, needed)
}

func (d *Diagnosis) describeRebootLoop(found *blocker, name string) (string, []client.Remedy) {
	machine := region.MachineID(found.subject)
	suggestion := d.newFenceSuggestion(blockerKey{kind: darkMachine, subject: found.subject})
	suggestion.Condition = "power it off if it cannot be repaired; " + suggestion.Condition
	return formatText("machine %s has rebooted %d times in a row before its instances were ready, such as %s",
		name, d.state.CountInterruptedBoots(machine), d.plan.FormatInstance(found.instance)), []client.Remedy{suggestion}
}

func (d *Diagnosis) describeSlowStart(found *blocker, _ string) (string, []client.Remedy) {
	service := d.plan.GetService(found.instance)
	summary := formatText("%s is slow: starting for %s, with start_estimate %v",
		d.locateInstance(found.instance), formatSeconds(d.getAge(found.instance)), service.StartEstimate)
	if d.state.GetInstance(found.instance).Phase == region.PhaseIdle {
		return formatText("the starts of %s were far beyond start_estimate %v with no known cause, so they have yielded their capacity, and Lumen tries a few at a time",
				service.Name, service.StartEstimate),
			append([]client.Remedy{{Command: "lumen logs " + service.Name, Condition: "to read what they wait for"}}, d.listDisableSuggestions(ledger.InferenceObservedEdges)...)
	}
	if service.StartTogether != manifest.TogetherNone {
		isMissing := func(id region.InstanceID) bool {
			return !d.state.ReadySet().IsConfirmed(d.plan.Instances[id].Machine) || d.state.GetInstance(id).Phase == region.PhaseIdle
		}
		if index := slices.IndexFunc(service.Instances, isMissing); index >= 0 {
			summary += "; it may need " + d.plan.FormatInstance(service.Instances[index]) + ", which is not running"
		}
	}
	return summary, d.listRestartSuggestions(found.instance, "if it hangs; a slow start may be replaying a log")
}

func (d *Diagnosis) describeFailingProbe(found *blocker, _ string) (string, []client.Remedy) {
	return formatText("%s runs, but its probes fail (for %s)", d.locateInstance(found.instance), formatSeconds(d.getAge(found.instance))),
		d.listRestartSuggestions(found.instance, "to restart it")
}

func (d *Diagnosis) describeCrashLoop(found *blocker, name string) (string, []client.Remedy) {
	outlook := "and is retried with a backoff"
	if d.state.CheckRecord(found.instance) == ledger.ReasonMaxAttempts {
		outlook = "which is its max_attempts"
	}
	failures := terminal.FormatQuantity(int(d.state.GetInstance(found.instance).Failures), "attempt")
	return formatText("%s has failed %s in a row, %s", d.locateInstance(found.instance), failures, outlook), []client.Remedy{
		newSuggestion("after fixing the cause of the failures", "the cause is fixed", "retry", "service/"+name), d.newLogsSuggestion(found.instance),
	}
}

func (d *Diagnosis) describeHeldPort(found *blocker, name string) (string, []client.Remedy) {
	for _, id := range d.state.ListHostedReplacements(d.state.GetPlacement(found.instance).Machine) {
		if declared, hasConflict := d.state.FindConflict(d.plan, id); hasConflict && declared == found.instance {
			return "the replacement " + d.plan.FormatInstance(id) + " still runs on the port of " + d.locateInstance(declared) +
				"; Lumen stops it, after the start of another if min_ready needs that", nil
		}
	}
	return "a removed instance or a replacement of " + name + " still runs on the port of " + d.locateInstance(found.instance),
		[]client.Remedy{newSuggestion("to stop all removed instances", "free the port", "apply", "MANIFEST", "--stop-removed")}
}

func (*Diagnosis) describeNoInstances(_ *blocker, name string) (string, []client.Remedy) {
	return name + " has no declared instance", []client.Remedy{newApplySuggestion("placing an instance of "+name, "place "+name)}
}

func (d *Diagnosis) describeRefusal(found *blocker, name string) (string, []client.Remedy) {
	suggestion := newApplySuggestion("making an edge of the cycle soft", "resolve the cycle of "+name)
	suggestion.Condition += "; lumen check lists those that suffice"
	return "a cycle of hard dependencies is refused: " + d.cycles.formatCycle(d.cycles.findRefusedCycle(region.ServiceID(found.subject))), []client.Remedy{suggestion}
}

func (d *Diagnosis) locateInstance(id region.InstanceID) string {
	return d.plan.FormatInstance(id) + " on " + d.plan.Machines[d.state.GetPlacement(id).Machine].Name
}
