package systemd

import (
	"maps"
	"slices"
	"strings"
)

// gateUnit holds the normal scheduler until the handover, which follows the recovery.
const gateUnit unitName = "lumen-gate.service"

// finalTargets end the boot, so they may wait for a unit behind the gate.
var finalTargets = []unitName{"multi-user.target", "graphical.target", "default.target"}

// startScript starts units without their relations to the units in $1. No job mode does that, so a
// transient unit first takes over all other relations, including implicit ones such as mounts, which
// only the host knows. The failure of a unit with the prefix "+" is ignored (journal/imported-commands.md).
const startScript = `set -f; skipped=" $1 "; shift; ` +
	`start_unit() { name=$1; set --; for key in Requires Requisite BindsTo Wants After Conflicts; do ` +
	`others=$(systemctl show --value -p $key -- "$name") || return; for other in $others; do ` +
	`case $key$skipped in [!C]*" $other "*) ;; *) set -- "$@" -p "$key=$other";; esac; done; done; ` +
	`systemd-run --quiet --collect -p Type=oneshot -p DefaultDependencies=no "$@" true && ` +
	`systemctl start --job-mode=ignore-dependencies -- "$name"; }; ` +
	`for unit; do start_unit "${unit#+}" || [ "$unit" != "${unit#+}" ] || exit; done`

// stopScript stops unit $1 and its parts, such as the instances that a generator adds to postgresql.service,
// except those in $2. The units that require it keep running. sed removes the quoting of escaped names.
const stopScript = `set -f; skipped=" $2 "; set -- "$1"; parts=$(systemctl show --value -p ConsistsOf -- "$1") || exit; ` +
	`for part in $(printf %s "$parts" | sed 's/"//g; s/\\\\/\\/g'); do case $skipped in *" $part "*) ;; *) set -- "$@" "$part";; esac; done; ` +
	`exec systemctl stop --job-mode=ignore-requirements -- "$@"`

// commandPlanner finds the relations that systemd must not follow when Lumen starts or stops a unit.
type commandPlanner struct {
	*translator
	// hasGrant holds the service units of the manifest. Other types of units draw no power.
	hasGrant map[unitName]bool
	// orderedBefore has, for each unit, the imported units that name it in Before=.
	orderedBefore map[unitName][]unitName
	// parts has, for each unit, the services with a grant that systemd would stop with it.
	parts                    map[unitName][]string
	pullsInGrant, awaitsGate map[unitName]bool // memoized
}

func (t *translator) newCommandPlanner(hasGrant map[unitName]bool) *commandPlanner {
	p := &commandPlanner{t, hasGrant, map[unitName][]unitName{}, map[unitName][]string{}, map[unitName]bool{}, map[unitName]bool{}}
	for _, name := range slices.Sorted(maps.Keys(hasGrant)) {
		for found := range t.listReferences(t.units[name]) {
			if found.rule.effect == startsAfter && found.rule.isReversed {
				p.orderedBefore[found.other] = append(p.orderedBefore[found.other], name)
			} else if found.rule.effect == stopsWith {
				p.parts[found.other] = append(p.parts[found.other], string(name))
			}
		}
	}
	return p
}

func (p *commandPlanner) buildStopCommand(name unitName) []string {
	return []string{"sh", "-c", stopScript, "sh", string(name), strings.Join(p.parts[name], " ")}
}

// buildStartCommand returns a command that starts no other unit of the manifest, and waits for none.
func (p *commandPlanner) buildStartCommand(loaded *loadedUnit) []string {
	skipped := map[unitName]bool{}
	units := p.listUnitsToStart(loaded, "", skipped)
	if len(skipped) == 0 {
		return []string{"systemctl", "start", "--", string(loaded.name)}
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(skipped)) {
		names = append(names, string(name))
		if strings.Contains(string(name), `\`) {
			names = append(names, `"`+strings.ReplaceAll(string(name), `\`, `\\`)+`"`) // as systemctl show prints it
		}
	}
	return slices.Concat([]string{"sh", "-c", startScript, "sh", strings.Join(names, " ")}, units)
}

// listUnitsToStart returns the units between loaded and a service with its own grant, then loaded
// with prefix. It adds the units that systemd must not start or wait for to skipped.
func (p *commandPlanner) listUnitsToStart(loaded *loadedUnit, prefix string, skipped map[unitName]bool) (units []string) {
	for _, name := range p.orderedBefore[loaded.name] {
		skipped[name] = true
	}
	for found := range p.listReferences(loaded) {
		isOrder := found.rule.effect == startsAfter && !found.rule.isReversed
		switch other := found.other; {
		case skipped[other] || !isOrder && !found.pullsIn() || p.startsTogether[unitPair{loaded.name, other}]:
		case p.hasGrant[other]:
			skipped[other] = true
		case p.isBehindGate(other):
			skipped[other] = true
			p.AddNotef(found.position, "Lumen starts %s without %s, which may wait for the handover", loaded.name, other)
		case found.pullsIn() && p.isPullingInGrant(other):
			skipped[other] = true
			otherPrefix := prefix
			if found.rule.effect == wants || other.getType() == ".target" { // a target may refuse a manual start
				otherPrefix = "+"
			}
			units = append(units, p.listUnitsToStart(p.inspectUnit(other), otherPrefix, skipped)...)
		}
	}
	return append(units, prefix+string(loaded.name))
}

func (p *commandPlanner) isPullingInGrant(name unitName) bool {
	return p.hasPath(name, p.pullsInGrant, reference.pullsIn, func(name unitName) bool { return p.hasGrant[name] })
}

func (p *commandPlanner) isBehindGate(name unitName) bool {
	isOrder := func(found reference) bool {
		return found.rule.effect == startsAfter && !found.rule.isReversed && !p.hasGrant[found.other]
	}
	return p.hasPath(name, p.awaitsGate, isOrder, func(name unitName) bool { return name == gateUnit || slices.Contains(finalTargets, name) })
}

// hasPath reports whether the references that satisfy isEdge lead from start to a unit that satisfies isGoal.
func (p *commandPlanner) hasPath(start unitName, results map[unitName]bool, isEdge func(reference) bool, isGoal func(unitName) bool) bool {
	if result, isKnown := results[start]; isKnown {
		return result
	}
	isVisited := map[unitName]bool{start: true}
	for queue := []unitName{start}; len(queue) > 0 && len(isVisited) <= maxUnits; queue = queue[1:] {
		if isGoal(queue[0]) {
			results[start] = true
			return true
		}
		for found := range p.listReferences(p.inspectUnit(queue[0])) {
			if isEdge(found) && !isVisited[found.other] {
				isVisited[found.other], queue = true, append(queue, found.other)
			}
		}
	}
	results[start] = false
	return false
}
