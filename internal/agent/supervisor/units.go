package supervisor

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest"
)

var (
	systemctlCallPattern = regexp.MustCompile(`\bsystemctl(?: +-\S+)* +(?:start|restart|stop|is-active)((?: +[^\s;&|<>)]+)+)`)
	dockerCallPattern    = regexp.MustCompile(`(^|[ /])docker(-compose)? +[-\w]`)
	unitNamePattern      = regexp.MustCompile(`^[\w:.\\][-\w:.\\]*(@[-\w:.\\@]+)?$`)
	unitSuffixes         = []string{".service", ".socket", ".target", ".mount", ".automount", ".swap", ".timer", ".path", ".slice", ".scope"}
)

// listUnits returns the systemd units that an instance runs as.
func (a *attempt) listUnits() []string { return append(a.listNamedUnits(), a.listenerUnits...) }

// listNamedUnits returns the unit of a gated instance's caller. Those of an external instance are the
// operands of systemctl in the first of its stop_command, command and probe that has any.
func (a *attempt) listNamedUnits() []string {
	if a.gated.isUnit {
		return []string{a.gated.callerID}
	}
	if a.spec.Type == manifest.TypeExternal {
		for _, arguments := range [][]string{a.spec.StopCommand, a.spec.Command, a.spec.Probe.Command} {
			if units := parseUnitNames(arguments, a.buildLumenVariables()); len(units) > 0 {
				return units
			}
		}
	}
	return nil
}

// listEngineUnits returns the units whose stop would end an external instance, and that its stop_command needs.
func (a *attempt) listEngineUnits() []string {
	if a.spec.Type == manifest.TypeExternal && dockerCallPattern.MatchString(strings.Join(a.spec.StopCommand, " ")) {
		return []string{"docker.service"}
	}
	return nil
}

func (a *attempt) listHeldUnits() []string { return append(a.listUnits(), a.listEngineUnits()...) }

func parseUnitNames(arguments []string, variables map[string]string) (units []string) {
	text := strings.Join(arguments, " ")
	if len(arguments) > 4 && arguments[1] == "-c" { // the script of an import has its unit as the first parameter
		text = strings.ReplaceAll(arguments[2], `"$@"`, arguments[4])
	}
	for _, call := range systemctlCallPattern.FindAllStringSubmatch(newVariableExpander(variables).Replace(text), -1) {
		for word := range strings.FieldsSeq(call[1]) {
			if word = strings.Trim(word, `"'`); !unitNamePattern.MatchString(word) {
				continue
			}
			if !slices.Contains(unitSuffixes, filepath.Ext(word)) {
				word += ".service"
			}
			units = append(units, word)
		}
	}
	return units
}

// listExternalAttempts returns an attempt without a grant for each external instance. The caller holds the mutex.
func (s *Supervisor) listExternalAttempts() (attempts []*attempt) {
	for id, spec := range s.getSpecs() {
		if spec.Type == manifest.TypeExternal && !spec.IsRemoved {
			attempts = append(attempts, s.newAttempt(record{Instance: id}))
		}
	}
	return attempts
}
