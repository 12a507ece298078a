package mutation

func init() { mutations = append(mutations, inferenceMutations...) }

var inferenceMutations = []mutation{
	{
		secondGuard, "spare_time_ignored", "ledger/advisory_preemption.go",
		" || victim.Age < spareTime",
		" || victim.Age < 0*spareTime",
		"ledger.TestEachAdvisoryPreemptionDoublesTheSpareTimeUntilTheNextBoot",
	},
	{
		explicitCase, "excuses_without_limit", "ledger/excuse.go",
		"-int(instance.ExcusedCount)))",
		"))",
		"ledger.TestExcusesAreBoundedByMaxAttempts",
	},
	{
		explicitCase, "warmup_is_no_load", "ledger/usage.go",
		"if limit.IsHeldIn(phase) {",
		"if phase == region.PhaseStarting {",
		"ledger.TestDependentLoadCountsWarmupsAndSoftEdges",
	},
	{
		regression, "restarts_overlap", "ledger/unready_restart.go",
		" || s.awaitsRestartOfOther(id) {",
		" {",
		"ledger.TestUnreadyTimeoutWaitsForTheRestartedInstance",
	},
}
