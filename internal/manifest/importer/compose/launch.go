package compose

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/compose-spec/compose-go/v2/types"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	// Docker's defaults for a health check.
	defaultHealthTimeout, defaultHealthInterval = 30 * time.Second, 30 * time.Second
	// stopMargin lets docker stop finish after stop_grace_period.
	stopMargin = 30 * time.Second
)

// container names the container of an instance.
type container struct {
	// name is for a shell if isReplica. The schema restricts its parts to letters, digits and "._-".
	name      string
	isReplica bool
}

func (c container) buildDockerCommand(verb string, arguments ...string) []string {
	if c.isReplica {
		return append([]string{"sh", "-c", fmt.Sprintf(`exec docker %s %s "$@"`, verb, c.name), "sh"}, arguments...)
	}
	return append([]string{"docker", verb, c.name}, arguments...)
}

// buildHealthQuery succeeds if Docker has found the container healthy.
func (c container) buildHealthQuery() []string {
	const script = `test "$(docker inspect --format '{{.State.Running}} {{.State.Health.Status}}' %s)" = "true healthy"`
	if c.isReplica {
		return []string{"sh", "-c", fmt.Sprintf(script, c.name)}
	}
	return []string{"sh", "-c", fmt.Sprintf(script, `"$1"`), "sh", c.name}
}

// translateLaunch takes the command that reads the project, without a verb.
func (t *translator) translateLaunch(service *manifest.ImportedService, source types.ServiceConfig, composeCommand []string) {
	prefix := t.project.Name + "-" + source.Name + "-"
	own := container{name: cmp.Or(source.ContainerName, prefix+"1")}
	modeOptions, startVerb := []string{"--detach"}, "start"
	if t.isOneshot[source.Name] && source.Provider == nil {
		modeOptions, startVerb = []string{"--exit-code-from", source.Name}, "start --attach"
	}
	// Unlike docker stop, this succeeds if the container was never created.
	stopCommand := slices.Concat(composeCommand, []string{"stop", "--", source.Name})
	if service.ReplicaCount > 1 && source.Provider == nil {
		// docker compose up would start all replicas on one grant.
		own = container{fmt.Sprintf("%s$((LUMEN_INDEX %% %d + 1))", prefix, service.ReplicaCount), true}
		modeOptions = []string{"--no-start", "--no-recreate"}
		composeCommand = append([]string{"sh", "-c", fmt.Sprintf(`"$@" && exec docker %s %s`, startVerb, own.name), "sh"}, composeCommand...)
		stopCommand = []string{"sh", "-c", fmt.Sprintf(`id=$(docker ps --quiet --filter "name=^%s$") && { test -z "$id" || docker stop "$id"; }`, own.name)}
	}
	service.Launch.Command = slices.Concat(composeCommand, []string{"up"}, t.listUpOptions(source), modeOptions, []string{"--", source.Name})
	service.Launch.Env = t.options.Variables
	service.StopTimeout = max(service.StopTimeout, convertDuration(source.StopGracePeriod)+stopMargin)
	switch {
	case source.Provider != nil:
		t.AddNotef(t.sources.locateKey(source.Name, "provider"), "%s has no container, so it is a oneshot that runs its provider", source.Name)
		service.Type = manifest.TypeOneshot
	case t.isOneshot[source.Name]:
		service.Type, service.Launch.Command = manifest.TypeOneshot, importer.BuildOneshotCommand(service.Launch.Command, stopCommand)
	default:
		service.Type, service.Launch.StopCommand, service.Launch.Probe = manifest.TypeExternal, stopCommand, t.translateProbe(source, own)
		service.UnreadyTimeout = importer.DeadTimeout
		if getHealthTest(source) != nil || t.mustBeHealthy[source.Name] {
			service.UnreadyTimeout = importer.UnhealthyTimeout
		}
		if source.HealthCheck != nil {
			service.StartEstimate = cmp.Or(convertDuration(source.HealthCheck.StartPeriod), service.StartEstimate)
		}
	}
}

func (t *translator) listUpOptions(source types.ServiceConfig) (options []string) {
	if len(t.listProviders(source)) == 0 { // otherwise the overrides leave only the providers in depends_on
		options = append(options, "--no-deps")
	}
	if !slices.Contains([]string{"", types.PullPolicyNever, types.PullPolicyMissing, types.PullPolicyIfNotPresent}, source.PullPolicy) {
		t.AddNotef(t.sources.locateKey(source.Name, "pull_policy"),
			"pull_policy: %s is replaced by missing, so that %s starts while its registry is down", source.PullPolicy, source.Name)
		options = append(options, "--pull", types.PullPolicyMissing)
	}
	return options
}

func (t *translator) translateProbe(source types.ServiceConfig, own container) manifest.Probe {
	probe := manifest.NewProbe(manifest.ProbeExec)
	probe.Timeout = defaultHealthTimeout
	switch test := getHealthTest(source); {
	case test != nil:
		check := source.HealthCheck
		probe.Command = own.buildDockerCommand("exec", test...)
		probe.Timeout = cmp.Or(convertDuration(check.Timeout), defaultHealthTimeout)
		probe.Interval = cmp.Or(convertDuration(check.Interval), defaultHealthInterval)
		if check.Retries != nil && *check.Retries > 0 {
			probe.FailureThreshold = int(min(*check.Retries, input.MaxCount))
		}
	case t.mustBeHealthy[source.Name]:
		probe.Command = own.buildHealthQuery()
	default:
		probe.Command = own.buildDockerCommand("top") // fails unless the container runs
	}
	return probe
}

// getHealthTest returns the arguments of a service's health check, or nil.
func getHealthTest(source types.ServiceConfig) []string {
	check := source.HealthCheck
	switch {
	case check == nil || check.Disable || len(check.Test) < 2:
		return nil
	case check.Test[0] == "CMD":
		return check.Test[1:]
	case check.Test[0] == "CMD-SHELL":
		return append([]string{"/bin/sh", "-c"}, check.Test[1:]...)
	default:
		return nil
	}
}

// convertDuration returns 0 for a duration that is not set.
func convertDuration(duration *types.Duration) time.Duration {
	if duration == nil {
		return 0
	}
	return min(max(time.Duration(*duration), 0), input.MaxDuration-stopMargin)
}
