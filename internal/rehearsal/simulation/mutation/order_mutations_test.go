package mutation

func init() { mutations = append(mutations, orderMutations...) }

var orderMutations = []mutation{
	{
		regression, "vacated_slot_to_third_service", "scheduler/replacement_placement.go",
		"len(r.commands.Retirements) > retiredCount",
		"retiredCount < 0",
		"scheduler.TestVacatedSlotGoesToItsBeneficiary",
	},
	{
		regression, "dependency_unblocks_spared_start", "scheduler/obstructing_starts.go",
		" && record.WasPreempted() && !record.IsPreempting()",
		" && record.WasPreempted() && false",
		"rehearsal/simulation.TestDependencyWaitsUntilAnObstructingStartCanBePreemptedAgain",
	},
	{
		regression, "whole_group_without_an_order", "scheduler/group.go",
		"o != nil && !o.canStartWhole(id, s.getStarted(o))",
		"o != nil && false",
		"rehearsal/simulation.TestWholeGroupStartsAsAQuorumIfNoOrderFitsItWhole",
	},
	{
		regression, "demand_of_replacement_that_cannot_fit", "scheduler/replacement_power.go",
		"return service.StartWatts > s.getAttainableHeadroom(",
		"return false && 0 > s.getAttainableHeadroom(",
		"scheduler.TestReplacementThatCannotFitReservesNoPower",
	},
	{
		regression, "surge_of_restarting_group", "scheduler/reservations.go",
		"u.pendingCount > u.addedCount",
		"false",
		"rehearsal/simulation.TestGroupThatRanAtAYieldKeepsItsWholeSurgeAfterAPowerCut",
	},
	{
		regression, "order_of_running_instances", "scheduler/sequence.go",
		"capacities, known.cold.steps)",
		"capacities, nil)",
		"rehearsal/simulation.TestOnlyOrderThatFitsSurvivesFaultsElsewhere",
	},
}
