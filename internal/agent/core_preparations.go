package agent

import "lumen.example/lumen.git/internal/base/region"

// isPreparing reports whether the prepare command of an instance may be running, so that its start must wait (P3).
func (c *Core) isPreparing(id region.InstanceID) bool {
	return id == id.Original() && c.grants[id.PreparationID()].Phase.IsOpen()
}

// isLatePreparation reports whether id is a preparation, and this boot has already had it or its instance's
// start. Only a ledger that has lost its records grants one.
func (c *Core) isLatePreparation(id region.InstanceID) bool {
	return id.IsPreparation() && (c.grants[id].Generation != 0 || c.grants[id.Original()].Generation != 0)
}
