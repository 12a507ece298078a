package mutation

const (
	directoryTest = "plan.TestReclaimingKeepsDeclarationsDirectoriesAndOrdinals"
	unusedIDTest  = "ledger.TestIDIsNotReusedWhileAProcessMayCarryIt"
)

var reclaimMutations = []mutation{
	{reclaimPromise, "id_of_open_grant", "ledger/plan_reclaim.go", "!s.mayHaveProcess(id) && ", "", unusedIDTest},
	{reclaimPromise, "record_of_reused_id", "ledger/plan_reclaim.go", "instances[id] = Instance{}", "_ = id", "ledger.TestReusedIDInheritsNoRecord"},
	{explicitCase, "id_of_replaced_original", "ledger/plan_reclaim.go", "!hasReplacement[id] && ", "", unusedIDTest},
	{explicitCase, "id_on_fenced_machine", "ledger/plan_reclaim.go", "!isFenced && ", "(isFenced || true) && ", unusedIDTest},
	{explicitCase, "id_beside_unaccounted_machine", "ledger/plan_reclaim.go", " && s.unaccountedCount == 0", "", unusedIDTest},
	{secondGuard, "reuse_at_activation", "ledger/plan_activation.go", "return s.checkReusedRows(next)", "return nil", unusedIDTest},
	{explicitCase, "id_on_same_machine", "plan/reclaim.go", "a.active.Instances[id].Machine != machine {", "true {", directoryTest},
	{explicitCase, "id_below_duplicate", "plan/reclaim.go", "slices.BinarySearch(*rows, minID)", "slices.BinarySearch(*rows, 0)", directoryTest},
	{explicitCase, "row_below_duplicate", "plan/reclaim.go", "isKept) < int(id)", "isKept) < 1<<30", directoryTest},
	{explicitCase, "row_of_inherited_directory", "plan/reclaim.go", "keepRows(owners...)", "_ = owners", directoryTest},
	{explicitCase, "row_of_move", "plan/reclaim.go", "keepRows(move.Origin, move.Destination)", "_ = move", "plan.TestOriginOfAMoveKeepsItsRow"},
	{explicitCase, "completion_of_former_instance", "ledger/registration.go", " && !s.mayBeOfFormerInstance(found)", "", "ledger.TestReusedIDInheritsNoRecord"},
	{explicitCase, "record_of_reused_machine", "ledger/plan_reclaim.go", "carried.machines[id] = added", "", "ledger.TestReusedMachineAndServiceInheritNoRecord"},
	{
		explicitCase, "report_under_outdated_plan", "server/coordinator/coordinator.go", "c.state.MayUseFormerIDs(heartbeat.ViewIndex)", "false",
		"server/coordinator.TestReportUnderAnOutdatedPlanIsIgnored",
	},
	{
		explicitCase, "recorded_start_of_former_instance", "rehearsal/report/translator.go", "if t.isInstanceKept(id) {", "if true {",
		"rehearsal/report.TestStartOfAFormerInstanceDoesNotCountForTheHolderOfItsID",
	},
	{
		explicitCase, "control_for_former_row", "server/coordinator/coordinator.go", "c.forgetReusedRows(now, changes.Reused)", "",
		"server/coordinator.TestQueuedControlIsDroppedWithTheIDOfItsTarget",
	},
	{explicitCase, "row_of_charged_domain", "ledger/plan_reclaim.go", "return charge.domain == id }", "return false }", "ledger.TestReusedDomainInheritsNoChargeAndNoBudget"},
	{explicitCase, "certificate_of_former_machine", "plan/names.go", " || !p.HasMachine(id, name)", "", "plan.TestRowCountsStopGrowing"},
	{explicitCase, "grant_of_former_instance", "agent/core_plans.go", "c.forgetReclaimed(compiled)", "", "agent.TestReusedIDInheritsNoState"},
	{
		explicitCase, "saved_state_at_plan_change", "agent/supervisor/specs.go", "s.forgetReclaimed(former)", "",
		"agent/supervisor.TestPlanChangeDeletesTheStateOfAReclaimedInstance",
	},
	{
		explicitCase, "saved_state_at_start", "agent/supervisor/adoption.go", "s.deleteReclaimedStates(states)", "",
		"agent/supervisor.TestOpenDeletesTheStateOfAReclaimedInstance",
	},
}

func init() { mutations = append(mutations, reclaimMutations...) }
