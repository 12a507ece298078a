package mutation

// Each mutation is named for the rule that it removes.
var mutations = []mutation{
	{
		"P1", "dependency_gate", "ledger/grant.go",
		"if !edge.MachineScope && !s.services[edge.To]",
		"if edge.Soft && !edge.MachineScope && !s.services[edge.To]",
		"ledger.TestWaveWaitsForMinReady",
	},
	{
		"P1", "gate_at_launch", "agent/core.go",
		"case c.view.AreHardDependenciesReady(grant.Instance):",
		"case true:",
		"agent.TestGrantWithAClosedGateIsReturnedUntilAcknowledged",
	},
	{
		"P1", "fresh_view_at_launch", "agent/core.go",
		"!isFresh || c.registration == 0",
		"!isFresh && false || c.registration == 0",
		"agent.TestLaunchNeedsARecentProbeAndProof",
	},
	{
		"P1", "watermark", "ledger/machine.go",
		" && machine.BootIndex <= s.watermark",
		"",
		"ledger.TestRebootedMachineWaitsForTheWatermark",
	},
	{
		"P2", "budget", "ledger/usage.go",
		"s.usage.draw[domain]+watts > s.budgets[domain]",
		"s.usage.draw[domain]+watts/2 > s.budgets[domain]",
		"ledger.TestWaveIsChargedToEveryAncestor",
	},
	{
		"P2", "charge_of_silent_machine", "ledger/usage.go",
		"if !phase.IsOpen() {",
		"if !phase.IsOpen() || !status.IsConfirmed() {",
		"ledger.TestAbsenceReleasesServiceLimitsAndKeepsWatts",
	},
	{
		"P2", "charge_of_absent_machine", "ledger/usage.go",
		"if !phase.IsOpen() {",
		"if !phase.IsOpen() || status == StatusAbsent {",
		"ledger.TestAbsenceReleasesServiceLimitsAndKeepsWatts",
	},
	{
		"P2", "generation_fence", "agent/core.go",
		"grant.Generation <= local.Generation",
		"grant.Generation < local.Generation",
		"agent.TestReplayedGrantLaunchesNothing",
	},
	{
		"P3", "one_grant_per_generation", "ledger/grant.go",
		"instance.Generation >= s.generation",
		"instance.Generation > s.generation",
		"ledger.TestInstanceGetsOneGrantPerGeneration",
	},
	{
		"P3", "registration_compare_and_swap", "ledger/registration.go",
		"registration.Previous == machine.Registration && ",
		"",
		"ledger.TestDelayedMessagesChangeNothing",
	},
	{
		"P3", "inventory", "ledger/registration.go",
		"item.Generation <= s.generation &&",
		"item.Generation < s.generation &&",
		"ledger.TestRegistrationRebindsTheInventoryAndClosesTheRest",
	},
	{
		"P3", "wide_quorum", "consensus/quorum.go",
		"return max(t.all, t.witnessed)",
		"return t.majority",
		"consensus.TestColdBootWithDeadMinorityNeedsMostWitnesses",
	},
	{
		"P3", "witness_position", "consensus/witness.go",
		" && !request.Position.IsBefore(s.Position)",
		"",
		"consensus.TestWitnessAnswers",
	},
	{
		"P3", "log_sync", "consensus/core.go",
		"Sync: ready.MustSync}",
		"Sync: false}",
		"consensus.TestSeededFaultsLoseNothing",
	},
	{
		"P4", "hard_cycle", "plan/cycles.go",
		"case p.Services[edge.From].Admission != Admitted:",
		"case p.Services[edge.From].Admission != Admitted: defer func() { p.Services[edge.From].Admission = Admitted }()",
		"plan.TestCompileMatchesAdmissionAndPriorityOracle",
	},
	{
		"P4", "soft_edge", "ledger/grant.go",
		"if !edge.MachineScope && !s.services[edge.To]",
		"if !edge.Soft && !edge.MachineScope && !s.services[edge.To]",
		"ledger.TestWaiverAppliesOnlyToSoftEdgesAndExpires",
	},
	{
		"P5", "cold_start_suspension", "server/replica.go",
		"start := ledger.TermStartCold",
		"start := ledger.TermStartWarm",
		"server.TestFirstBatchSuspendsAllMachinesWithoutRecentContactWithAWorkingLeader",
	},
	{
		"P5", "freshness_send_time", "feed/subscription.go",
		"update.Probe.SendTime.Add(-update.ProofAge)",
		"now.Add(-update.ProofAge)",
		"agent.TestLaunchNeedsARecentProbeAndProof",
	},
	{
		"P5", "proof_request_time", "server/replica.go",
		"RecordProof(clock.Instant(event.ID))",
		"RecordProof(now)",
		"server.TestProofAgesThroughAPauseAndEndsWithTheLeadership",
	},
	{
		"P5", "staleness_limit", "readyset/view.go",
		"age <= MaxAge",
		"age <= 2*MaxAge",
		"discovery.TestLookupOutcomes",
	},
	{
		"P5", "falsely_empty_answer", "discovery/lookup.go",
		"state.HasRecords",
		"false",
		"discovery.TestLookupOutcomes",
	},
	{
		"P6", "dependency_of_orchestrator", "plan/cycles.go",
		"hard.ListSuccessors(OrchestratorVertex)...",
		"nil...",
		"plan.TestCompileMatchesAdmissionAndPriorityOracle",
	},
	{
		"P6", "boot_from_local_state", "consensus/core.go",
		"Data: config.State.SnapshotBody}",
		"Data: nil}",
		"consensus.TestSeededFaultsLoseNothing",
	},
}
