package mutation

func init() { mutations = append(mutations, admissionMutations...) }

var admissionMutations = []mutation{
	{
		regression, "member_ignores_largest_surge", "scheduler/domain_load.go",
		"return d.getFreeWatts(at) - d.getLargestSurge(at)",
		"return d.getFreeWatts(at)",
		"scheduler.TestShortageKeepsTheRoomForARestart",
	},
	{
		regression, "whole_priority_needs_restart_room", "scheduler/domain_load.go",
		"case priority < d.shortPriority:",
		"case false:",
		"rehearsal/simulation.TestRegionWithOneOrderOfServicesStartsWhole",
	},
	{
		regression, "lower_priority_beside_silent_machine", "scheduler/domain_load.go",
		"&& d.undecided > 0:",
		"&& false:",
		"rehearsal/simulation.TestLeftoverPowerWaitsForWhatADarkMachineYields",
	},
	{
		regression, "member_that_cannot_fit_first", "scheduler/domain_load.go",
		"case service.StartWatts > d.headroom || ",
		"case ",
		"scheduler.TestReplacementThatCannotFitReservesNoPower",
	},
	{
		regression, "stopped_member_yields", "scheduler/admitted_set.go",
		"return r.isStopped && ",
		"return false && ",
		"scheduler.TestHigherPriorityTakesTheRunWattsOfAStoppedInstanceOnlyAfterARelease",
	},
	{
		regression, "member_outlasts_local_dependency", "scheduler/admitted_set.go",
		"a.evictMember(other)",
		"",
		"scheduler.TestIncrementalUpdatesKeepTheInvariantAndOmitNothing",
	},
	{
		regression, "member_outlasts_dependency", "scheduler/admitted_update.go",
		"if service.memberCounts[at.getRound()] == 0 {",
		"if true {",
		"scheduler.TestIncrementalUpdatesKeepTheInvariantAndOmitNothing",
	},
	{
		regression, "refusal_never_ends", "scheduler/admitted_update.go",
		"return isChanged && room >= last.watts",
		"return isChanged && room < 0",
		"scheduler.TestIncrementalUpdatesKeepTheInvariantAndOmitNothing",
	},
	{
		regression, "new_set_forgets_stops", "scheduler/admission.go",
		"s.admitted.admitStoppedInstances()",
		"",
		"scheduler.TestReturnOfALostMachineLeavesAnotherStoppedInstanceItsRunWatts",
	},
	{
		regression, "new_set_forgets_exits", "scheduler/admission.go",
		"s.admitted.admitExitedInstances()",
		"",
		"scheduler.TestExitedInstanceRestartsWithoutRoomForTheRestartOfAnother",
	},
	{
		regression, "stop_keeps_power_of_earlier_boot", "scheduler/admission.go",
		"s.state.HasGrantInBoot(id)",
		"record.Generation != 0",
		"scheduler.TestStopKeepsNoPowerForAGrantOfAnEarlierBoot",
	},
	{
		regression, "new_scheduler_misses_release", "ledger/plan_successor.go",
		"!= current.stopRecords.isPowerReleased(",
		"!= s.stopRecords.isPowerReleased(",
		"scheduler.TestNewSchedulerFollowsTheControlsThatItHasMissed",
	},
	{
		regression, "automatic_fence_excludes", "scheduler/admission.go",
		"machine.IsFenced && !machine.MayBeLate",
		"machine.IsFenced",
		"rehearsal/simulation.TestMinReadyOfALateMachineYieldsOnlyToMinReady",
	},
	{
		regression, "superseded_original_keeps_its_level", "scheduler/admission.go",
		"&& s.isSuperseded(id)",
		"&& false",
		"scheduler.TestInstanceThatMustNotRunBesideItsReplacementReservesNoSurge",
	},
	{
		regression, "blocked_start_is_charged", "scheduler/admission.go",
		"!s.blockedStarts[id]),",
		"true),",
		"scheduler.TestBlockedStartIsPreemptedInAShortage",
	},
	{
		regression, "grant_ignores_start_order", "scheduler/admission.go",
		" && !s.order.postponed[id]",
		"",
		"scheduler.TestUnplannedCallerTakesNoPowerOfADeclaredInstance",
	},
	{
		regression, "whole_group_is_never_split", "scheduler/group.go",
		"!s.order.splitGroups.Test(uint(id))",
		"true",
		"rehearsal/simulation.TestWholeGroupStartsAsAQuorumIfNoOrderFitsItWhole",
	},
	{
		regression, "order_beside_survivor", "scheduler/start_order.go",
		"if restart.hasSilentInstance {",
		"if false {",
		"rehearsal/simulation.TestLostInstancesRestartBesideLaterOnes",
	},
	{
		regression, "silent_machine_never_restarts", "scheduler/start_order.go",
		"newOrderSearch(claims, tight, false)",
		"newOrderSearch(claims, tight, true)",
		"rehearsal/simulation.TestGroupThatRanAtAYieldKeepsItsWholeSurgeAfterAPowerCut",
	},
	{
		regression, "obstructing_start", "scheduler/start_order.go",
		"order.obstructing = append(order.obstructing, start.instance)",
		"",
		"rehearsal/simulation.TestLostInstancesRestartBesideLaterOnes",
	},
	{
		regression, "dependency_unblocks_obstructing_start", "scheduler/start_order.go",
		"a.postponeDependencies(&order, a.plan.GetServiceID(id))",
		"",
		"rehearsal/simulation.TestDependencyWaitsUntilAnObstructingStartCanBePreemptedAgain",
	},
	{
		regression, "order_without_backtracking", "scheduler/start_order_search.go",
		"&& o.hasSurplus(id, index) && !yield(",
		"&& false && !yield(",
		"rehearsal/simulation.TestLostInstancesRestartBesideLaterOnes",
	},
	{
		regression, "placement_after_yield", "scheduler/scheduler.go",
		"\tif postponesWave {",
		"\tif false && postponesWave {",
		"rehearsal/simulation.TestReplacementTakesNoPowerThatADeclaredInstanceCouldUse",
	},
}
