package instancedir

import (
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/column"
)

// checkOtherData fails if another directory may hold newer data of r than the assigned one.
func (a *assigner) checkOtherData(r *Request, assigned *assignment) error {
	for _, d := range a.directories {
		if d.readError != nil && !assigned.isOwned {
			return d.readError
		}
	}
	if !r.MayHaveData || r.ReplacementNumber != 0 || r.IsRemoved || r.isCheckWaived(assigned.name) {
		return nil
	}
	listData := func(isSuspect func(*directory) bool) []*directory {
		return slices.DeleteFunc(slices.Clone(a.directories), func(d *directory) bool { return d.isReplacement || !isSuspect(d) || !a.hasData(d.name) })
	}
	isLabeled := slices.ContainsFunc(a.directories, func(d *directory) bool { return d.name == assigned.name && a.hasKey(d, r) })
	if assigned.isEmpty = assigned.isNew || !isLabeled && !a.hasData(assigned.name); assigned.isEmpty {
		// An earlier release may have launched r in its empty directory, beside those of the removed rows.
		return refuseEmptyDirectory(listData(func(d *directory) bool {
			return (assigned.isNew || !assigned.isOwned || a.users[d.name] == nil) && a.mayBeOwn(r, d)
		}))
	}
	if !assigned.isOwned || assigned.formerPort == r.Port {
		return nil
	}
	unknown := listData(func(d *directory) bool {
		key, isLabeled := a.getKey(d)
		return a.users[d.name] == nil && d.port == r.Port && (!isLabeled || !a.Records.HasIssuedUID(r.Service, key.uid))
	})
	if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("its data directory %s has last had port %d, and the plan does not know the instance that had port %d in %s; "+
		"run lumen move for it and this machine with --directory NAME", assigned.name, assigned.formerPort, r.Port, formatNames(unknown))
}

// mayBeOwn is true unless a stored fact shows that the data of d is not that of r, which has none on this machine.
func (a *assigner) mayBeOwn(r *Request, d *directory) bool {
	key, isLabeled := a.getKey(d)
	switch user := a.users[d.name]; {
	case isLabeled && (slices.Contains(d.identity.FormerUIDs, r.UID) || r.HasRecordedName && d.name == r.DefaultName): // another has taken it over
		return true
	case user != nil && !user.IsRemoved:
		return false
	case r.Choice != "": // the chosen name is absent
		return true
	case isLabeled && r.ID != "" && d.identity.ID != "" && r.ID != d.identity.ID:
		return false
	case user != nil:
		return (!user.IsRetired || r.IsRestored) && a.Records.FindMachine(r.Service, user.UID) == ""
	case !isLabeled:
		return true
	}
	if machine := a.Records.FindMachine(r.Service, key.uid); machine != "" { // this host may be declared under two names
		return r.IsFirstPlacement && strings.EqualFold(machine, d.identity.Machine)
	}
	return d.identity.Retirement != Retirement{true, r.Epoch} || r.IsRestored
}

// refuseEmptyDirectory returns nil without directories.
func refuseEmptyDirectory(directories []*directory) error {
	if len(directories) == 0 {
		return nil
	}
	return fmt.Errorf("it has no data directory here, and the data in %s may be its own; "+
		"run lumen move for it and this machine with --directory NAME, or with --new-data", formatNames(directories))
}

func formatNames(directories []*directory) string {
	return strings.Join(column.Map(directories, func(d *directory) string { return d.name }), ", ")
}
