package mutation

func init() { mutations = append(mutations, preparationMutations...) }

const (
	preparationChecksTest = "ledger.TestPreparationNeedsEveryCheckOfAStartButTheRegionalDependencies"
	preparationOrderTest  = "ledger.TestStartWaitsForTheExitOfItsOnlyPreparationOfABoot"
	preparationRebindTest = "ledger.TestPreparationFollowsInventoriesFencesAndALostLedger"
	preparationAgentTest  = "agent.TestPreparationIgnoresRegionalDependenciesAndExcludesTheStart"
	preparationRoomTest   = "rehearsal/simulation.TestHungPreparationsLeaveRoomForOtherStarts"
)

var preparationMutations = []mutation{
	{
		explicitCase, "endless_precedence", "scheduler/preparation_precedence.go",
		"return p.candidates.isDomainOpen(request.domain)",
		"return false",
		"rehearsal/simulation.TestLivenessWithPreparationsInALargeRegion",
	},
	{
		regression, "shared_timeout_during_preparation", "scheduler/soft_clocks.go",
		" || p.hasTimelyPreparation(id)",
		"",
		"rehearsal/simulation.TestSoftTargetThatIsBeingPreparedSharesNoTimeout",
	},
	{
		regression, "prepare_added_after_start", "ledger/plan_carry.go",
		"s.carryPreparations(next)",
		"s.preparations.copyForPlan(next)",
		"ledger.TestAddedPrepareSkipsAnInstanceThatHasStarted",
	},
	{
		preparePromise, "charge_of_preparation", "ledger/preparation.go",
		"s.GetPreparationDraw(id)*region.Milliwatts(sign)", "0", preparationChecksTest,
	},
	{
		preparePromise, "start_limits_of_preparation", "ledger/preparation.go",
		"s.usage.addStarts(placement, region.PhaseStarting,", "s.usage.addStarts(placement, region.PhaseIdle,", preparationChecksTest,
	},
	{
		preparePromise, "preparation_of_held_instance", "ledger/preparation.go",
		"reason != ReasonGeneration {", "reason != ReasonGeneration && reason != ReasonHeld {", preparationChecksTest,
	},
	{
		preparePromise, "preparation_in_inventory", "agent/core_replacements.go",
		"if id != id.Original() {", "if id.IsReplacement() {", "agent.TestAdoptedPreparationIsRegistered",
	},
	{
		explicitCase, "start_waits_for_preparation", "ledger/grant.go",
		"case s.IsPreparing(id):", "case s.IsPreparing(id) && false:", preparationOrderTest,
	},
	{
		secondGuard, "placement_of_preparation", "ledger/preparation.go",
		"s.checkPlacement(id); rejection.Reason != ReasonNone", "s.checkPlacement(id); rejection.Reason == ReasonPortHeld", preparationChecksTest,
	},
	{
		secondGuard, "one_preparation_per_boot", "ledger/preparation.go",
		"s.GetPreparation(id) != PreparationPending {", "s.IsPreparing(id) {", preparationOrderTest,
	},
	{
		secondGuard, "no_preparation_after_start", "ledger/state.go",
		"s.skipPreparation(id)", "", preparationOrderTest,
	},
	{
		explicitCase, "fence_of_preparation", "ledger/fence.go",
		"s.abandonPreparation(instance)", "", preparationRebindTest,
	},
	{
		explicitCase, "worst_case_of_preparation", "ledger/recovery.go",
		"max(service.StartWatts, service.Prepare.Watts)", "service.StartWatts", preparationRebindTest,
	},
	{
		explicitCase, "dependency_of_held_preparation", "ledger/hold.go",
		"s.markNeededByPreparations(isNeeded)", "", "ledger.TestPreparationDelaysAHandoverAndTheStopOfItsLocalDependency",
	},
	{
		secondGuard, "agent_awaits_preparation", "agent/core.go",
		" || c.isPreparing(grant.Instance):", ":", preparationAgentTest,
	},
	{
		secondGuard, "agent_returns_late_preparation", "agent/core.go",
		"c.isLatePreparation(grant.Instance)", "false", preparationAgentTest,
	},
	{
		explicitCase, "surplus_for_hung_preparations", "scheduler/preparation_limits.go",
		"s.preparer.untimedWatts[domain]+watts > surplus", "surplus < 0", preparationRoomTest,
	},
	{
		explicitCase, "start_kept_from_preparations", "scheduler/preparation_limits.go",
		"int64(limit-usedCount) - keptCount", "int64(limit-usedCount) - 0*keptCount", preparationRoomTest,
	},
}
