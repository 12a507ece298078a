package mutation

var powerMutations = []mutation{
	{
		regression, "reboot_keeps_freed_watts", "ledger/handover.go",
		"s.setAtGate(registration.Machine, machine.IsAtGate && !rebooted)",
		"machine.IsAtGate = machine.IsAtGate && !rebooted",
		"ledger.TestFencedMachineWithAGateIsChargedAgainAtItsNextBoot",
	},
	{
		regression, "feed_frees_ungated_machine", "ledger/handover.go",
		"return s.mayStartAtBoot(id) &&",
		"return false &&",
		"ledger.TestEvidenceFreesOnlyWhatWaitsForLumenAfterABoot",
	},
	{
		regression, "reading_frees_ungated_machine", "ledger/handover.go",
		" && (!machine.MayBeLate || !s.mayStartAtBoot(id))",
		"",
		"ledger.TestEvidenceFreesOnlyWhatWaitsForLumenAfterABoot",
	},
	{
		regression, "open_gate_is_not_reported", "agent/gate.go",
		"_ = gateWaiting.set(directory, bootID)",
		"",
		"agent.TestGateThatIsAlreadyOpenIsReported",
	},
	{
		powerPromise, "reading_after_last_contact", "ledger/power_evidence.go",
		"ObservedIndex: reading.ObservedIndex,",
		"ObservedIndex: s.index,",
		"ledger.TestOffReadingMustFollowTheLastContact",
	},
	{
		powerPromise, "answer_of_off", "server/coordinator/evidence.go",
		"if isOff && c.isLeader {",
		"if c.isLeader {",
		"rehearsal/simulation.TestFenceAgentLetsAnAfterFenceServiceMove",
	},
	{
		powerPromise, "feed_cut_follows_boot", "ledger/shared_feed.go",
		"if isInOldBoot && !machine.IsUnpowered {",
		"if !machine.Status.IsConfirmed() && !machine.IsFenced && !machine.IsUnpowered {",
		"ledger.TestSharedFeedNeedsAllOfItsEvidence",
	},
	{
		powerPromise, "charge_of_next_boot", "ledger/registration.go",
		"s.setUnpowered(registration.Machine, false)",
		"",
		"ledger.TestUnpoweredMachineIsChargedForItsNextBoot",
	},
	{
		powerPromise, "idle_watts_of_stay_off", "ledger/stay_off.go",
		"u.draw[domain]-watts",
		"u.draw[domain]-4*watts",
		"ledger.TestStayOffFreesIdleWattsUntilTheyFitAgain",
	},
	{
		explicitCase, "feed_majority", "ledger/shared_feed.go",
		"len(machines)/2 + 1",
		"max(1, len(machines)/2)",
		"ledger.TestSharedFeedNeedsAllOfItsEvidence",
	},
	{
		explicitCase, "feed_silent_together", "ledger/shared_feed.go",
		"end.Time-majority[0].end.Time <= outageWindow",
		"end.Time >= 0",
		"ledger.TestSharedFeedNeedsAllOfItsEvidence",
	},
	{
		explicitCase, "feed_survivor", "ledger/shared_feed.go",
		"c.heardIndex >= outage.end.Index || ",
		"",
		"ledger.TestSharedFeedNeedsAllOfItsEvidence",
	},
	{
		explicitCase, "feed_refuted", "ledger/shared_feed.go",
		"s.refuteFeedOutage(confirmation.Machine)",
		"",
		"ledger.TestSharedFeedClosesNoGrantAndIsRefutedByTheOldBoot",
	},
	{
		explicitCase, "stay_off_refuted", "ledger/fence.go",
		"s.refuteStayOff(id)",
		"",
		"ledger.TestMachineThatShouldStayOffIsChargedOnItsReturn",
	},
	{
		explicitCase, "line_of_off", "server/fenceagent/fenceagent.go",
		"status == offExitStatus && hasOffLine",
		"status == offExitStatus",
		"server/fenceagent.TestOffNeedsItsExitStatusAndItsLine",
	},
	{
		explicitCase, "yield", "scheduler/yield.go",
		"y.time = min(y.time, now.Add(yieldDelay))",
		"",
		"rehearsal/simulation.TestLiveRacksStartBesideADarkOneUnderALoweredBudget",
	},
}

func init() { mutations = append(mutations, powerMutations...) }
