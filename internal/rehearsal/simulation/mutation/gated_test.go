package mutation

func init() { mutations = append(mutations, gatedMutations...) }

var gatedMutations = []mutation{
	{
		gatedPromise, "grant_needs_caller", "ledger/grant.go",
		"case s.LacksCaller(id):",
		"case s.LacksCaller(id) && false:",
		"ledger.TestGatedInstanceIsGrantedOnlyWhileACallerWaits",
	},
	{
		explicitCase, "caller_outlasts_returned_grant", "ledger/state.go",
		"const keptHolds = lastingHolds | HoldCaller",
		"const keptHolds = lastingHolds",
		"ledger.TestGatedInstanceIsGrantedOnlyWhileACallerWaits",
	},
	{
		gatedPromise, "callers_end_with_agent", "ledger/registration.go",
		"s.setCallers(registration.Machine, Callers{})",
		"",
		"ledger.TestNewAgentKeepsGatedGrantsAndNoCallers",
	},
	{
		explicitCase, "gated_grant_outlasts_agent", "ledger/registration.go",
		" && !s.plan.GetService(id.Original()).Type.HasOtherSupervisor():",
		" && (s.IsGated(id) || !s.plan.GetService(id.Original()).Type.HasOtherSupervisor()):",
		"ledger.TestNewAgentKeepsGatedGrantsAndNoCallers",
	},
	{
		explicitCase, "caller_stands_for_gate", "ledger/callers.go",
		"owner == OwnerUndecided && s.IsGated(id)",
		"false",
		"ledger.TestCallerStandsForTheGateOfItsInstance",
	},
	{
		explicitCase, "gate_of_other_instances", "ledger/callers.go",
		"owner == OwnerUndecided && s.IsGated(id)",
		"owner == OwnerUndecided",
		"ledger.TestCallerStandsForTheGateOfItsInstance",
	},
	{
		gatedPromise, "no_downtime_hold", "ledger/downtime_review.go",
		" && !s.IsGated(id)",
		"",
		"ledger.TestCallerStandsForTheGateOfItsInstance",
	},
	{
		secondGuard, "added_needs_replace_always", "ledger/callers.go",
		"service.Replace == manifest.ReplaceAlways && ",
		"",
		"ledger.TestOnlyACallerOfAReplaceableServiceAddsAnInstance",
	},
	{
		secondGuard, "added_needs_caller", "ledger/callers.go",
		"Service) > 0 && s.CountSurplusCallersAtPort(machine, original) > 0 &&",
		"Service) >= 0 &&",
		"ledger.TestOnlyACallerOfAReplaceableServiceAddsAnInstance",
	},
	{
		gatedPromise, "added_needs_port", "ledger/callers.go",
		"return port == 0 || ",
		"return true || ",
		"ledger.TestOnlyACallerOfAReplaceableServiceAddsAnInstance",
	},
	{
		explicitCase, "gated_is_never_lost", "manifest/gated.go",
		"if p.Type == TypeGated {",
		"if false {",
		"scheduler.TestLostGatedInstanceIsNotReplaced",
	},
	{
		gatedPromise, "launch_needs_caller", "agent/core.go",
		" || c.lacksCaller(grant.Instance):",
		":",
		"agent.TestGrantWithoutACallerIsReturned",
	},
	{
		gatedPromise, "repeated_call_finds_grant", "agent/core_callers.go",
		"c.FindCallerGrant(caller); isOpen {",
		"c.FindCallerGrant(caller); isOpen && false {",
		"agent.TestRepeatedCallIsMatchedWithItsGrant",
	},
	{
		gatedPromise, "grant_of_other_caller", "agent/core_callers.go",
		` || c.grants[id].Phase.IsOpen() && c.callers.ids[id] != ""`,
		"",
		"agent.TestCallerIsNotMatchedWithTheGrantOfAnother",
	},
	{
		explicitCase, "join_needs_dependencies", "agent/supervisor/gated.go",
		" || a.checkPreconditions() != nil:",
		":",
		"agent/supervisor.TestRepeatedCallDoesNotJoinABlockedLaunch",
	},
	{
		explicitCase, "gate_of_this_boot", "agent/wait/wait.go",
		"marked == string(bootID) ||",
		`marked != "" ||`,
		"agent/wait.TestOnlyTheGateOfThisBootPassesWithoutAnAgent",
	},
}
