package mutation

func init() { mutations = append(mutations, orderMutations...) }

var orderMutations = []mutation{
	{
		regression, "vacated_slot_to_third_service", "scheduler/replacement_placement.go",
		"len(r.commands.Retirements) > retiredCount",
		"retiredCount < 0",
		"scheduler.TestVacatedSlotGoesToItsBeneficiary",
	},
}
