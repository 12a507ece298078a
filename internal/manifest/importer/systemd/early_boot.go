package systemd

import (
	"maps"
	"slices"
	"strings"
)

// grantPrerequisites are the units that a host needs before it can get a grant: those that the package's units follow, and
// those that the network may follow (bootup(7), systemd.special(7)). A unit that precedes one would wait for itself.
var grantPrerequisites = []unitName{
	"lumen-agent.service", "lumen-server.service",
	"local-fs-pre.target", "local-fs.target", "swap.target", "cryptsetup-pre.target", "cryptsetup.target",
	"veritysetup-pre.target", "veritysetup.target", "integritysetup-pre.target", "integritysetup.target",
	"sysinit.target", "sockets.target", "paths.target", "basic.target",
	"network-pre.target", "network.target", "networking.service", "NetworkManager.service", "systemd-networkd.service",
}

// mayPrecedeSysinit covers the units whose own order the directories need not show, because a generator or systemd provides them.
func mayPrecedeSysinit(name unitName) bool {
	return name.getType() == ".mount" || name.getType() == ".swap" || strings.HasPrefix(string(name), "systemd-")
}

// findEarlyUnits returns, for each unit that is ordered before a prerequisite of a grant, that prerequisite.
func (t *translator) findEarlyUnits() map[unitName]unitName {
	predecessors, early := map[unitName][]unitName{}, map[unitName]unitName{}
	var queue []unitName
	markEarly := func(name, prerequisite unitName) {
		if early[name] == "" {
			early[name], queue = prerequisite, append(queue, name)
		}
	}
	for _, name := range grantPrerequisites {
		markEarly(name, name)
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(t.unitFiles)), slices.Sorted(maps.Keys(t.units))) {
		loaded := t.inspectUnit(name)
		for found := range t.listReferences(loaded) {
			switch {
			case found.rule.effect != startsAfter || name.isTemplate():
			case !found.rule.isReversed:
				predecessors[name] = append(predecessors[name], found.other)
			case mayPrecedeSysinit(found.other) && !loaded.hasDefaultDependencies():
				markEarly(name, found.other)
			default:
				predecessors[found.other] = append(predecessors[found.other], name)
			}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, name := range predecessors[queue[0]] {
			markEarly(name, early[queue[0]])
		}
	}
	return early
}
