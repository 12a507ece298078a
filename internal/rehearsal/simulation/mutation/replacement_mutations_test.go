package mutation

var replacementMutations = []mutation{
	{
		regression, "placement_after_yield", "scheduler/yield.go",
		"y.isNew = true",
		"y.isNew = false",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
	{
		regression, "surge_displaces_higher_priority", "scheduler/replacement_power.go",
		"firstPriority = service.EffectivePriority",
		"firstPriority = 0",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
	{
		regression, "replacement_displaces_dependency", "scheduler/sequence_builder.go",
		"return b.isShort && !edge.Soft",
		"return false && !edge.Soft",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
	{
		regression, "replacement_before_yield", "scheduler/replacement_power.go",
		"if s.isPriorityGuarded(service) &&",
		"if false &&",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
	{
		regression, "surge_beside_waiting_replacement", "scheduler/sequence_builder.go",
		"-b.borrowable[domain]",
		"",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
	{
		regression, "blocked_original", "scheduler/loss.go",
		"cause = lostByBlockage",
		"cause = notLost",
		"rehearsal/simulation.TestInstanceBehindAFaultOfItsMachineIsReplaced",
	},
	{
		regression, "endless_wait_on_host", "scheduler/replacement.go",
		" || s.tryLeaveHost(now, id)",
		"",
		"rehearsal/simulation.TestReplacementLeavesAHostWhoseDiskWaitsForALostService",
	},
	{
		regression, "reservation_of_replaced_crash_loop", "scheduler/sequence_builder.go",
		"return record.IsFailing() &&",
		"return false &&",
		"rehearsal/simulation.TestReplacedInstanceThatKeepsFailingIsReservedLast",
	},
	{
		replacementPromise, "declared_port", "ledger/replacement_commands.go",
		" || slices.ContainsFunc(s.plan.Machines[host].Instances, isRival)",
		"",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		replacementPromise, "slots", "ledger/replacement_commands.go",
		"record.Phase.IsOpen() || record.Phase == region.PhaseIdle && !record.IsFailing() {",
		"record.IsFailing() {",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		replacementPromise, "local_dependency", "ledger/replacement_commands.go",
		"return !s.LacksLocalDependency(host, original, false) && ",
		"return ",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		replacementPromise, "never_twice", "ledger/grant.go",
		"> 0 && s.mayRunElsewhere(id.Original())",
		"< 0 && s.mayRunElsewhere(id.Original())",
		"scheduler.TestAfterFenceServiceNeverHasTwoOpenGrants",
	},
	{
		replacementPromise, "charge", "ledger/replacement.go",
		"record.charge.domain, s.GetInstanceDraw(id)*region.Milliwatts(sign)",
		"record.charge.domain, 0",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		replacementPromise, "generation_of_creation", "ledger/replacement_commands.go",
		"s.addReplacement(added, s.generation)",
		"s.addReplacement(added, 0)",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		replacementPromise, "suspended_replacement", "ledger/readyset/replacement.go",
		"counts.recorded += sign; !isConfirmed {",
		"counts.recorded += sign; !isConfirmed && false {",
		"scheduler.TestReplacementOnASuspendedMachineDoesNotCount",
	},
	{
		replacementPromise, "overdue_is_lost", "scheduler/loss.go",
		" || isExhausted || isOverdue)",
		" || isExhausted)",
		"rehearsal/simulation.TestInstanceThatHangsOrFailsOnOneMachineIsReplaced",
	},
	{
		replacementPromise, "freed_start_limit", "scheduler/replacement.go",
		"s.unparkMachine(s.state.GetPlacement(id).Machine)",
		"",
		"rehearsal/simulation.TestReadyReplacementFreesItsMachineForTheNextStart",
	},
	{
		secondGuard, "pool", "ledger/replacement_commands.go",
		" || machine.Pool != s.plan.Machines[placement.Machine].Pool",
		"",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		secondGuard, "fence_before_replacement", "ledger/replacement_commands.go",
		"return s.machines[placement.Machine].IsFenced && !s.mayRunElsewhere(original)",
		"return !s.mayRunElsewhere(original)",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		secondGuard, "ready_original", "ledger/replacement_commands.go",
		" && !s.ready.IsReady(original)",
		"",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		secondGuard, "gate_of_replacement", "ledger/replacement_commands.go",
		" && s.CheckGate(s.plan.GetServiceID(id)).Reason == ReasonNone",
		"",
		"scheduler.TestLedgerRefusesReplacementsThatBreakARule",
	},
	{
		regression, "majority_for_silence", "scheduler/silence.go",
		"return 2*c.confirmedCount > c.declaredCount",
		"return true",
		"scheduler.TestReplaceAfterRunsOnlyWhileAMajorityIsConfirmed",
	},
	{
		regression, "spreading_failure", "scheduler/replacement_placement.go",
		"mayWorkElsewhere && failureCount <= maxFailureReplacements",
		"mayWorkElsewhere",
		"scheduler.TestBrokenServiceIsReplacedAtMostTwice",
	},
	{
		regression, "slot_behind_a_gate", "scheduler/replacement_placement.go",
		"s.vacateSlot(now, round, original)",
		"",
		"rehearsal/simulation.TestReplacementThatWaitsForItsGateGivesUpItsSlot",
	},
	{
		regression, "replacement_in_all_ready", "ledger/service.go",
		"-len(s.ready.ListReadyReplacements(id))",
		"",
		"scheduler.TestReplacementDoesNotHideAMissingLocalDependency",
	},
	{
		regression, "blocked_host", "scheduler/replacement.go",
		"if s.isHostBlocked(now, ",
		"if false && s.isHostBlocked(now, ",
		"rehearsal/simulation.TestReplacementLeavesAHostWhoseLocalDependencyHangs",
	},
	{
		regression, "replacement_as_victim", "scheduler/preemption.go",
		"blocked = append(blocked, s.listBlockedReplacements(blockages)...)",
		"",
		"rehearsal/simulation.TestBlockedReplacementIsPreemptedForItsDependency",
	},
	{
		regression, "replacement_as_beneficiary", "scheduler/needs.go",
		"append(replacements, n.candidates...)",
		"append(replacements[:0], n.candidates...)",
		"rehearsal/simulation.TestBlockedStartIsPreemptedForAReplacement",
	},
}

func init() { mutations = append(mutations, replacementMutations...) }
