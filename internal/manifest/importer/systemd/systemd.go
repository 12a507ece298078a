// Package systemd imports systemd units, with their drop-ins, templates, aliases and links.
package systemd

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

// These are systemd's own limits. They end the expansion of templates that name ever more instances.
const maxUnits, maxUnitNameLength = 131_072, 255

// Options selects units.
type Options struct {
	// Paths are unit directories, the one with the highest precedence first. A unit file stands for
	// its directory and an entry of Units.
	Paths []string
	// Units are the names or patterns of the units to import, with all that they pull in. Empty means all.
	Units []string
	// Instances are created of every template, if Units is empty.
	Instances []string
	// IsExternal has Lumen start the units with systemctl. Otherwise they are gated, and systemd starts them.
	IsExternal bool
}

type translator struct {
	manifest.Import
	*searchPath
	isExternal bool
	errors     input.ErrorList
	files      map[string][]directive
	units      map[unitName]*loadedUnit
	queue      []*loadedUnit // the values of units, in the order of their selection
	// inspected has the units that are read without being imported.
	inspected map[unitName]*loadedUnit
	// startsTogether has the pairs that only one systemd transaction can start.
	startsTogether map[unitPair]bool
}

// loadedUnit has the directives of a unit's file, drop-ins and links, in the order in which they apply.
type loadedUnit struct {
	name       unitName
	position   input.Position
	directives []directive
}

// getSetting returns the last assignment of a single-valued directive.
func (u *loadedUnit) getSetting(section, name string) (value string, position input.Position) {
	for _, found := range slices.Backward(u.directives) {
		if found.section == section && found.name == name {
			return strings.Join(found.words, " "), found.position
		}
	}
	return "", u.position
}

func (u *loadedUnit) getBoolean(section, name string, fallback bool) bool {
	value, _ := u.getSetting(section, name)
	return value == "" && fallback || slices.Contains([]string{"1", "yes", "y", "true", "t", "on"}, strings.ToLower(value))
}

func (u *loadedUnit) hasDefaultDependencies() bool {
	return u.getBoolean("Unit", "DefaultDependencies", true)
}

// Import reads units.
func Import(options Options) (*manifest.Import, error) {
	var directories []string
	for _, given := range options.Paths {
		info, err := os.Stat(given)
		if err != nil {
			return nil, err
		}
		given = filepath.Clean(given)
		if !info.IsDir() {
			given, options.Units = filepath.Dir(given), append(slices.Clone(options.Units), filepath.Base(given))
		}
		if !slices.Contains(directories, given) {
			directories = append(directories, given)
		}
	}
	t := &translator{
		Import: manifest.Import{IsPerHost: true}, isExternal: options.IsExternal, files: map[string][]directive{},
		units: map[unitName]*loadedUnit{}, inspected: map[unitName]*loadedUnit{}, startsTogether: map[unitPair]bool{},
	}
	t.searchPath = indexDirectories(directories, &t.errors)
	for _, link := range t.listBrokenLinks() {
		t.AddNotef(input.Position{File: link}, "left out, because the target of this link is neither readable nor in the directories")
	}
	if err := t.selectUnits(options); err != nil {
		return nil, errors.Join(t.errors.Err(), err)
	}
	services, units := map[unitName]*manifest.ImportedService{}, map[*manifest.ImportedService]*loadedUnit{}
	for _, loaded := range t.queue {
		service := t.translateUnit(loaded)
		services[loaded.name], units[service] = service, loaded
	}
	t.translateRelations(services)
	t.noteDisabledUnits()
	if !t.isExternal {
		t.leaveToSystemd(units)
		t.Validate = func(merged *manifest.Manifest) error { return t.validateGatedUnits(merged, units) }
	}
	t.Complete = func(kept []*manifest.ImportedService) { t.addCommands(kept, units) }
	return &t.Import, t.errors.Err()
}

func (t *translator) selectUnits(options Options) error {
	names, importsAll := slices.Sorted(maps.Keys(t.unitFiles)), len(options.Units) == 0
	if importsAll && t.findUnitFile("poweroff.target") != "" {
		return errors.New("the directories hold the operating system's own units, such as poweroff.target; choose the services with --unit")
	}
	if importsAll {
		options.Units = []string{"*"}
	}
	for _, pattern := range options.Units {
		matches := slices.DeleteFunc(slices.Clone(names), func(name unitName) bool {
			isMatch, _ := path.Match(pattern, string(name))
			return !isMatch
		})
		for _, name := range []unitName{unitName(pattern), unitName(pattern + ".service")} {
			if len(matches) == 0 && t.findUnitFile(t.resolveAlias(name)) != "" {
				matches = append(matches, t.resolveAlias(name))
			}
		}
		if len(matches) == 0 {
			return fmt.Errorf("no unit file in %s matches %q", strings.Join(options.Paths, ", "), pattern)
		}
		for _, name := range matches {
			t.selectRoot(name, options.Instances)
		}
	}
	for index := 0; index < len(t.queue); index++ {
		if len(t.queue) > maxUnits {
			return fmt.Errorf("the units and the instances that they name exceed the limit of %d", maxUnits)
		}
		for found := range t.listReferences(t.queue[index]) {
			if t.units[found.other] != nil || !importsAll && !found.pullsIn() {
				continue
			}
			// Units of the early boot run before Lumen does, and a stop order must not reach them.
			if loaded := t.loadUnit(found.other); loaded != nil && (importsAll || loaded.hasDefaultDependencies()) {
				t.selectUnit(loaded)
			}
		}
	}
	return nil
}

func (t *translator) selectRoot(name unitName, instances []string) {
	loaded := t.loadUnit(name)
	switch {
	case loaded == nil:
		t.AddNotef(input.Position{File: t.findUnitFile(name)}, "%s is masked, and left out", name)
	case name.isTemplate():
		if instance, _ := loaded.getSetting("Install", "DefaultInstance"); len(instances) == 0 && instance != "" {
			instances = []string{instance}
		}
		if len(instances) == 0 {
			t.AddNotef(loaded.position, "%s has only the instances that other units name; --instance adds one", name)
		}
		for _, instance := range instances {
			t.selectUnit(t.loadUnit(name.replaceInstance(instance)))
		}
	default:
		t.selectUnit(loaded)
	}
}

func (t *translator) selectUnit(loaded *loadedUnit) {
	if loaded != nil && !loaded.name.isTemplate() && loaded.name != gateUnit && t.units[loaded.name] == nil {
		t.units[loaded.name], t.queue = loaded, append(t.queue, loaded)
	}
}

// loadUnit returns nil for a unit that is missing or masked.
func (t *translator) loadUnit(name unitName) *loadedUnit {
	file := t.findUnitFile(name)
	if file == "" || isMasked(file) || len(name) > maxUnitNameLength {
		return nil
	}
	loaded := &loadedUnit{name, input.Position{File: file, Line: 1}, slices.Clone(t.readDirectives(file))}
	for _, dropIn := range t.listSubdirectoryEntries(name, ".d", &t.errors) {
		if filepath.Ext(dropIn) == ".conf" {
			loaded.directives = append(loaded.directives, t.readDirectives(dropIn)...)
		}
	}
	loaded.directives = append(loaded.directives, t.listLinks(name, &t.errors)...)
	return loaded
}
