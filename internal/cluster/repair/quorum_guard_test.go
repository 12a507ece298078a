package repair_test

import "testing"

func TestRevocationOfANeededWitnessIsRefused(t *testing.T) {
	r := startRegion(t)
	r.killNodes(oldNodes, 3)
	r.cutMachinePower(1)
	r.expectRefusal("certificate revoke machine/m2 --reason test", `needs while the nodes ["ledger-3"] do not answer`)
}
