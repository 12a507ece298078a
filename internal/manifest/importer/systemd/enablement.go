package systemd

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest/input"
)

// inspectUnit loads a unit that need not be imported, and so reports nothing about its files. A
// missing or masked unit has no directives.
func (t *translator) inspectUnit(name unitName) *loadedUnit {
	if t.units[name] == nil && t.inspected[name] == nil {
		silent := &translator{searchPath: t.searchPath, files: map[string][]directive{}}
		t.inspected[name] = silent.loadUnit(name)
		if t.inspected[name] == nil {
			t.inspected[name] = &loadedUnit{name: name}
		}
	}
	if t.units[name] != nil {
		return t.units[name]
	}
	return t.inspected[name]
}

// noteAutomaticStarts names each relation by which systemd starts a service with a grant from
// outside isKept. It advises masking one link: systemctl disable would also delete aliases, linked unit
// files and the links of imported targets.
func (p *commandPlanner) noteAutomaticStarts(isKept map[unitName]bool) {
	owners := slices.Concat(slices.Collect(maps.Keys(p.unitFiles)), finalTargets)
	for directory := range p.subdirectories {
		if suffix := filepath.Ext(directory); linkDirectives[suffix] != "" {
			owners = append(owners, unitName(directory[:len(directory)-len(suffix)]))
		}
	}
	for _, owner := range owners {
		if isKept[p.resolveAlias(owner)] && !slices.Contains(finalTargets, owner) || owner.isTemplate() {
			continue
		}
		var ignored input.ErrorList
		links := p.listLinks(owner, &ignored)
		for found := range p.listReferences(&loadedUnit{name: owner, directives: slices.Concat(p.inspectUnit(owner).directives, links)}) {
			switch {
			case !found.pullsIn() || !isKept[found.other] || !p.isPullingInGrant(found.other):
			case found.position.Line == 0 && owner.getType() == ".target":
				directory := "/etc/systemd/system/" + filepath.Base(filepath.Dir(found.position.File))
				p.AddNotef(found.position, "systemd starts %s with %s, without a grant; do not disable it, but mask this link: mkdir -p '%s' && ln -sf /dev/null '%s/%s'",
					found.other, owner, directory, directory, filepath.Base(found.position.File))
			default:
				p.AddNotef(found.position, "systemd starts %s with %s, without a grant; import that unit too, or remove its %s=", found.other, owner, found.name)
			}
		}
	}
}

// noteActivations names the sockets, timers and paths that can start a service with a grant.
func (p *commandPlanner) noteActivations() {
	for name := range p.hasGrant {
		for _, suffix := range []string{".socket", ".timer", ".path"} {
			trigger := unitName(strings.TrimSuffix(string(name), ".service") + suffix)
			if file := p.findUnitFile(trigger); file != "" && !isMasked(file) {
				p.AddNotef(input.Position{File: file}, "while %s is active, it can start %s without a grant", trigger, name)
			}
		}
	}
}

// noteDisabledUnits names the units that an imported unit would pull in if they were enabled.
func (t *translator) noteDisabledUnits() {
	for name := range t.unitFiles {
		if t.units[name] != nil || name.isTemplate() || !t.inspectUnit(name).hasDefaultDependencies() {
			continue
		}
		for found := range t.listReferences(t.inspectUnit(name)) {
			if found.rule.section == "Install" && t.units[found.other] != nil {
				t.AddNotef(found.position, "%s is left out although it has %s=%s, because its link is absent or masked; --unit imports it", name, found.name, found.other)
			}
		}
	}
}
