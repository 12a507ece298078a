package agent

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// isPreparing reports whether the prepare command of an instance may be running, so that its start must wait (P3).
func (c *Core) isPreparing(id region.InstanceID) bool {
	return id == id.Original() && c.grants[id.PreparationID()].Phase.IsOpen()
}

// isLatePreparation reports whether id is a preparation, and this boot has already had one or a start in its data
// directory. Only a ledger that has lost its records, or has the rules of version 2, grants one.
func (c *Core) isLatePreparation(id region.InstanceID) bool {
	return id.IsPreparation() && slices.ContainsFunc(c.config.Plan.ListDirectoryUsers(id.Original()), func(user region.InstanceID) bool {
		return c.grants[user.PreparationID()].Generation != 0 || c.grants[user].Generation != 0
	})
}
