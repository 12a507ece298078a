package repair_test

import "testing"

func TestRepeatedRecoveryUsesWhatAgentsHold(t *testing.T) {
	r := startRegion(t)
	r.expectSuccess("certificate revoke user/bob --reason test")
	r.killNodes(oldNodes, 1, 2, 3)
	command := "recover --ca cluster/ca --from unused --confirm test" + r.formatNodes(4)
	r.expectSuccess(command + " --output never-started")
	r.startNodes(oldNodes, 1, 2, 3)
	r.waitForProgress("original.yaml")
	r.expectRefusal(command+" --output recovered", "working quorum")

	r.killNodes(oldNodes, 1, 2, 3)
	r.expectSuccess(command + " --output recovered")
	r.startNodes("recovered", 4)
	r.expectSuccess("certificate list", "Revoked: user/bob")
}
