package mutation

func init() { mutations = append(mutations, handoverMutations...) }

var handoverMutations = []mutation{
	{
		regression, "checker_forgets_open_gates", "rehearsal/verify/gate_opening.go",
		"if !version.IsDeclared(hosted) ||",
		"if version != c.layout ||",
		"rehearsal.TestOpenGateCountsAfterAPlanChange",
	},
	{
		handoverPromise, "gate_ignores_budget", "ledger/gate_opening.go",
		"len(demand.starts) > 0 &&",
		"false &&",
		"server/coordinator.TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue",
	},
	{
		handoverPromise, "gate_surge_is_not_charged", "ledger/gate_opening.go",
		"s.usage.charge(machine, watts*region.Milliwatts(sign))",
		"",
		"server/coordinator.TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue",
	},
	{
		handoverPromise, "automatic_gate_before_watermark", "ledger/gate_opening.go",
		" || !s.isHeardSinceBoot(machine)",
		"",
		"server/coordinator.TestNoGateOpensWhileTheRegionMayHaveLostPower",
	},
	{
		handoverPromise, "gate_in_pause", "ledger/gate_opening.go",
		"case s.isPaused:",
		"case false:",
		"server/coordinator.TestSingleRebootWaitsOnlyForPowerAndTheEndOfAPause",
	},
	{
		handoverPromise, "handover_before_serving", "ledger/gate_opening.go",
		"!s.services[id].settled.ready",
		"false",
		"server/coordinator.TestHandoverFollowsServingAndTheLastStart",
	},
	{
		handoverPromise, "handover_ends_stop", "ledger/gate_opening.go",
		"if s.HasPauseOrStop() {",
		"if false {",
		"server/coordinator.TestHandoverDoesNotOverruleAnOperator",
	},
	{
		handoverPromise, "handover_ends_arming", "ledger/gate_opening.go",
		"Machine.awaitsGateOpening) {",
		"Machine.awaitsGateOpening) && false {",
		"server/coordinator.TestHandoverDoesNotOverruleAnOperator",
	},
	{
		handoverPromise, "handover_on_short_supply", "ledger/gate_opening.go",
		"watts > 0 && s.usage.draw",
		"false && s.usage.draw",
		"server/coordinator.TestHandoverWaitsUntilEveryGateFitsAndOpensThemInTurn",
	},
	{
		handoverPromise, "handover_opens_all_gates", "ledger/handover.go",
		"} else {\n\t\tfor id",
		"\t\tfor id",
		"server/coordinator.TestHandoverWaitsUntilEveryGateFitsAndOpensThemInTurn",
	},
	{
		handoverPromise, "reboot_opens_gate_at_once", "ledger/handover.go",
		" && !s.HasAutomaticHandover()",
		"",
		"server/coordinator.TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue",
	},
	{
		handoverPromise, "handover_without_delay", "server/coordinator/handover.go",
		"!c.hasHandoverAfterPassed(now, h.servingTime) || ",
		"",
		"server/coordinator.TestHandoverFollowsServingAndTheLastStart",
	},
	{
		handoverPromise, "domain_outage_is_missed", "server/coordinator/handover.go",
		"h.reboots[id].isInDomainOutage &&",
		"false &&",
		"server/coordinator.TestDomainIsRecoveredByGrantsInStandby",
	},
	{
		handoverPromise, "domain_recovery_never_ends", "server/coordinator/handover.go",
		" && !c.hasHandoverAfterPassed(now, max(h.progressTime, h.reboots[machine].time))",
		"",
		"server/coordinator.TestDomainRecoveryWithoutProgressEnds",
	},
	{
		handoverPromise, "gate_surge_ends_early", "server/coordinator/gate_surges.go",
		"start.remainingTime -= gateReviewInterval",
		"start.remainingTime = 0",
		"server/coordinator.TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue",
	},
	{
		handoverPromise, "gate_surge_never_ends", "server/coordinator/gate_surges.go",
		"start.remainingTime -= gateReviewInterval",
		"",
		"server/coordinator.TestGateIsChargedUntilTheWarmupHasEndedOrTheStartIsOverdue",
	},
	{
		handoverPromise, "launch_in_standby", "ledger/gate_opening.go",
		"service.Type != manifest.TypeGated",
		"service.Type == manifest.TypeExternal",
		"server/coordinator.TestStandbyGrantsNothingThatLumenWouldLaunch",
	},
	{
		handoverPromise, "gate_in_suspected_outage", "ledger/gate_opening.go",
		"s.isOutagePossible || ",
		"",
		"server/coordinator.TestNoGateOpensWhileTheRegionMayHaveLostPower",
	},
	{
		handoverPromise, "recovered_machines_arm_again", "ledger/handover.go",
		" && s.machines[id].BootIndex > s.automaticHandoverIndex",
		"",
		"server/coordinator.TestRecoveredMachinesDoNotArmTheRegionAgain",
	},
	{
		handoverPromise, "gate_beside_preparation", "ledger/gate_opening.go",
		"s.IsPreparing):",
		"s.IsPreparing) && false:",
		"server/coordinator.TestGateStaysClosedBesideAPreparation",
	},
	{
		regression, "gate_rests_on_unheard_machines", "ledger/handover.go",
		"s.hasRebootAndHalfBelow(StatusHeard)",
		"false",
		"server/coordinator.TestNoGateOpensWhileHalfOfTheMachinesAreUnheard",
	},
	{
		explicitCase, "handover_during_start", "server/coordinator/handover.go",
		" || c.scheduler.CountTimelyStarts() > churnCount",
		"",
		"server/coordinator.TestHandoverFollowsServingAndTheLastStart",
	},
	{
		explicitCase, "gate_surge_of_silent_machine", "server/coordinator/gate_surges.go",
		"machine.Status == ledger.StatusHeard && c.liveness.machines[id].heardIndex >= surge.openIndex",
		"true",
		"server/coordinator.TestSilentMachineKeepsItsGateSurgeUntilAFenceOrAReboot",
	},
	{
		explicitCase, "gate_surge_outlasts_boot", "ledger/registration.go",
		"s.setGateSurge(registration.Machine, 0)",
		"",
		"server/coordinator.TestSilentMachineKeepsItsGateSurgeUntilAFenceOrAReboot",
	},
}
