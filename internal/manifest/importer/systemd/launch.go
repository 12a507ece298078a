package systemd

import (
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	// stopMargin lets systemctl stop finish after TimeoutStopSec=.
	stopMargin = 30 * time.Second
	// probeTimeout allows for a service manager that is busy with a boot.
	probeTimeout = 10 * time.Second
)

// untranslatedDirectives relate units in ways that a manifest cannot express.
var untranslatedDirectives = []string{
	"Conflicts", "OnFailure", "OnSuccess", "PropagatesReloadTo", "ReloadPropagatedFrom", "PropagatesStopTo", "StopPropagatedFrom",
	"JoinsNamespaceOf", "RequiresMountsFor", "WantsMountsFor", "Sockets", "Service", "Unit", "Also",
}

var serviceTypes = []string{"simple", "exec", "forking", "oneshot", "dbus", "notify", "notify-reload", "idle"}

var timeSpanUnits = strings.NewReplacer(" ", "", "msec", "ms", "seconds", "s", "second", "s", "sec", "s",
	"minutes", "m", "minute", "m", "min", "m", "hours", "h", "hour", "h", "hr", "h")

// getServiceName omits ".service", unless the rest would be the name of another unit.
func getServiceName(name unitName) string {
	if short := unitName(strings.TrimSuffix(string(name), ".service")); !slices.Contains(unitTypes, short.getType()) {
		return string(short)
	}
	return string(name)
}

func (t *translator) translateUnit(loaded *loadedUnit) *manifest.ImportedService {
	service, name := t.AddService(getServiceName(loaded.name), loaded.position), string(loaded.name)
	t.noteUntranslatedDirectives(loaded)
	service.Type = manifest.TypeOneshot
	if loaded.name.getType() == ".target" {
		// systemctl start would start all that the target pulls in, without grants.
		service.Launch.Command, service.StartEstimate = []string{"true"}, time.Second
		return service
	}
	if restart, position := loaded.getSetting("Service", "Restart"); restart != "" && restart != "no" && t.isExternal {
		t.AddNotef(position, "with Restart=%s, systemd restarts %s without a grant; set Restart=no in a drop-in", restart, name)
	}
	if _, position := loaded.getSetting("Unit", "RefuseManualStart"); loaded.getBoolean("Unit", "RefuseManualStart", false) && t.isExternal {
		t.AddNotef(position, "systemctl cannot start %s; omit it in the base file", name)
	}
	kind, position := loaded.getSetting("Service", "Type")
	if kind != "" && !slices.Contains(serviceTypes, kind) {
		t.AddNotef(position, "ignored, as by systemd: Type=%s is not one of %s", kind, strings.Join(serviceTypes, ", "))
	}
	// Only a service unit can call lumen wait.
	if loaded.staysActive() && (t.isExternal || loaded.name.getType() == ".service") {
		service.Type = manifest.TypeGated
		if t.isExternal {
			service.Type, service.UnreadyTimeout = manifest.TypeExternal, importer.DeadTimeout
		}
		service.Launch.Probe = manifest.NewProbe(manifest.ProbeExec)
		service.Launch.Probe.Command, service.Launch.Probe.Timeout = []string{"systemctl", "is-active", "--", name}, probeTimeout
	}
	for _, key := range []string{"TimeoutSec", "TimeoutStopSec"} {
		text, position := loaded.getSetting("Service", key)
		if timeout, isFinite := parseTimeSpan(text); isFinite {
			service.StopTimeout = max(service.StopTimeout, timeout+stopMargin)
		} else if text != "" {
			t.AddNotef(position, "%s=%s is not translated; systemctl stop is repeated after each stop_timeout", key, text)
		}
	}
	return service
}

// addCommands follows the base file's omissions, because systemd must still start an omitted unit.
func (t *translator) addCommands(kept []*manifest.ImportedService, units map[*manifest.ImportedService]*loadedUnit) {
	isKept, hasGrant := map[unitName]bool{}, map[unitName]bool{}
	for _, service := range kept {
		name := units[service].name
		isKept[name] = true
		if name.getType() == ".service" {
			hasGrant[name] = true
		}
	}
	planner := t.newCommandPlanner(hasGrant)
	if !t.isExternal {
		planner.completeGatedServices(kept, units)
		return
	}
	planner.noteAutomaticStarts(isKept)
	planner.noteActivations()
	for _, service := range kept {
		switch loaded := units[service]; {
		case loaded.name.getType() == ".target":
		case service.Type == manifest.TypeOneshot:
			service.Launch.Command = importer.BuildOneshotCommand(planner.buildStartCommand(loaded), planner.buildStopCommand(loaded.name))
		default:
			service.Launch.Command, service.Launch.StopCommand = planner.buildStartCommand(loaded), planner.buildStopCommand(loaded.name)
		}
	}
}

func parseTimeSpan(text string) (span time.Duration, isFinite bool) {
	text = timeSpanUnits.Replace(text)
	if strings.TrimRight(text, "0123456789") != text {
		text += "s"
	}
	span, err := time.ParseDuration(text)
	return span, err == nil && span > 0 && span <= input.MaxDuration-stopMargin
}

func (t *translator) noteUntranslatedDirectives(loaded *loadedUnit) {
	for _, found := range loaded.directives {
		switch {
		case len(found.words) == 0:
		case slices.Contains(untranslatedDirectives, found.name):
			t.AddNotef(found.position, "%s=%s is not translated", found.name, strings.Join(found.words, " "))
		case found.name == "Upholds" && t.isExternal:
			t.AddNotef(found.position, "with Upholds=, systemd starts %s without a grant; use Wants=", strings.Join(found.words, " "))
		case strings.HasPrefix(found.name, "Condition") || strings.HasPrefix(found.name, "Assert"):
			t.AddNotef(found.position, "%s= is not translated; where it fails, the unit does not become active", found.name)
		default:
			for name, rule := range relationRules {
				if strings.EqualFold(name, found.name) && (name != found.name || rule.section != found.section) {
					t.AddNotef(found.position, "ignored, as by systemd: expected %s= in [%s]", name, rule.section)
				}
			}
		}
	}
}
