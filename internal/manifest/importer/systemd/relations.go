package systemd

import (
	"cmp"
	"iter"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
)

// effect is what a directive means for the start of a unit.
type effect uint8

const (
	stopsWith effect = iota // PartOf=, which does not affect a start
	wants
	requires
	bindsTo // also requires: systemd stops the unit while the other one is inactive
	startsAfter
	effectCount
)

// relationRule describes a directive that names other units.
type relationRule struct {
	section    string
	effect     effect
	isReversed bool // it is declared in the dependency
}

var relationRules = map[string]relationRule{
	"Requires":   {"Unit", requires, false},
	"Requisite":  {"Unit", requires, false},
	"BindsTo":    {"Unit", bindsTo, false},
	"BindTo":     {"Unit", bindsTo, false},
	"Wants":      {"Unit", wants, false},
	"Upholds":    {"Unit", wants, false},
	"PartOf":     {"Unit", stopsWith, false},
	"After":      {"Unit", startsAfter, false},
	"Before":     {"Unit", startsAfter, true},
	"RequiredBy": {"Install", requires, true},
	"WantedBy":   {"Install", wants, true},
	"UpheldBy":   {"Install", wants, true},
}

// reference is one unit that a directive names.
type reference struct {
	*directive
	rule  relationRule
	other unitName
}

func (r reference) pullsIn() bool {
	return !r.rule.isReversed && (r.rule.effect == wants || r.rule.effect == requires || r.rule.effect == bindsTo)
}

// listReferences relies on dependencies being additive: an empty assignment resets none.
func (t *translator) listReferences(loaded *loadedUnit) iter.Seq[reference] {
	return func(yield func(reference) bool) {
		prefix, instance, _ := loaded.name.splitInstance()
		for index, found := range loaded.directives {
			rule := relationRules[found.name]
			if rule.section != found.section {
				continue
			}
			for _, word := range found.words {
				other := unitName(loaded.name.expandSpecifiers(strings.Trim(word, `"'`)))
				if other.isTemplate() {
					other = other.replaceInstance(cmp.Or(instance, prefix))
				}
				if !strings.HasPrefix(string(other), stopBarrierPrefix) && !yield(reference{&loaded.directives[index], rule, t.resolveAlias(other)}) {
					return
				}
			}
		}
	}
}

type unitPair struct{ dependent, dependency unitName }

// relation has, for each effect between two units, a directive that declares it, or nil.
type relation [effectCount]*directive

func (t *translator) translateRelations(services map[unitName]*manifest.ImportedService) {
	relations := map[unitPair]relation{}
	for _, loaded := range t.queue {
		for found := range t.listReferences(loaded) {
			pair := unitPair{loaded.name, found.other}
			if found.rule.isReversed {
				pair = unitPair{found.other, loaded.name}
			}
			declared := relations[pair]
			declared[found.rule.effect] = cmp.Or(declared[found.rule.effect], found.directive)
			relations[pair] = declared
		}
	}
	for pair, declared := range relations {
		declared[requires] = cmp.Or(declared[bindsTo], declared[requires])
		reverse := relations[unitPair{pair.dependency, pair.dependent}]
		strongest := cmp.Or(declared[requires], declared[wants], declared[startsAfter], declared[stopsWith])
		addNote := func(format string, arguments ...any) {
			t.AddEdgeNotef(strongest.position, getServiceName(pair.dependent), getServiceName(pair.dependency), format, arguments...)
		}
		isPulledIn := cmp.Or(declared[requires], declared[wants]) != nil
		switch dependent, dependency := t.units[pair.dependent], t.units[pair.dependency]; {
		case dependent == nil:
			addNote("%s= is dropped, because %s", strongest.name, t.describeAbsence(pair.dependent))
		case dependency == nil:
			addNote("%s= is dropped, because %s", strongest.name, t.describeAbsence(pair.dependency))
		case dependent == dependency:
			addNote("%s= is dropped, because systemd ignores a unit's reference to itself", strongest.name)
		case declared[startsAfter] == nil && declared[bindsTo] != nil && cmp.Or(reverse[startsAfter], reverse[bindsTo]) != nil:
			t.startsTogether[pair] = true
			addNote("%s= is dropped, because only systemd can start both at once; give the watts of both to each", strongest.name)
		case declared[startsAfter] == nil && declared[bindsTo] == nil && (!isPulledIn || !isOrderedByDefault(dependent, dependency, relations)):
			addNote("%s= is dropped, because without After= it orders nothing", strongest.name)
		default:
			if declared[requires] == nil {
				addNote("soft, because %s= does not require the dependency", strongest.name)
			}
			service := services[pair.dependent]
			service.DependsOn = append(service.DependsOn,
				manifest.ImportedDependency{Service: services[pair.dependency].Name, Soft: declared[requires] == nil, Position: strongest.position})
		}
	}
}

// isOrderedByDefault is the rule of systemd.target(5): a target starts after the units that it pulls in.
func isOrderedByDefault(dependent, dependency *loadedUnit, relations map[unitPair]relation) bool {
	return dependent.name.getType() == ".target" && dependent.hasDefaultDependencies() && dependency.hasDefaultDependencies() &&
		relations[unitPair{dependency.name, dependent.name}][startsAfter] == nil
}

func (t *translator) describeAbsence(name unitName) string {
	switch file := t.findUnitFile(name); {
	case strings.Contains(string(name), "%"):
		return string(name) + " has a specifier that depends on the host"
	case name == gateUnit:
		return "a grant replaces the gate"
	case file == "":
		return string(name) + " has no unit file in the directories"
	case isMasked(file):
		return string(name) + " is masked"
	default:
		return string(name) + " is left to systemd; --unit imports it"
	}
}
