package compose

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/compose-spec/compose-go/v2/types"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	// Docker's defaults for a health check.
	defaultHealthTimeout, defaultHealthInterval = 30 * time.Second, 30 * time.Second
	// stopMargin lets docker stop finish after stop_grace_period.
	stopMargin = 30 * time.Second
)

func (t *translator) buildComposeCommand() ([]string, error) {
	command := []string{"docker", "compose", "--project-name", t.project.Name}
	for index, path := range slices.Concat(t.options.Files, t.options.EnvFiles) {
		absolute, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		if index < len(t.options.Files) {
			command = append(command, "--file", absolute)
		} else {
			command = append(command, "--env-file", absolute)
		}
	}
	return command, nil
}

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

func (t *translator) translateLaunch(service *manifest.ImportedService, source types.ServiceConfig, composeCommand []string) {
	prefix := t.project.Name + "-" + source.Name + "-"
	own := container{name: cmp.Or(source.ContainerName, prefix+"1")}
	upOptions, startVerb := []string{"--detach"}, "start"
	if t.isOneshot[source.Name] {
		upOptions, startVerb = []string{"--exit-code-from", source.Name}, "start --attach"
	}
	if service.ReplicaCount > 1 {
		// docker compose up would start all replicas on one grant.
		own = container{fmt.Sprintf("%s$((LUMEN_INDEX %% %d + 1))", prefix, service.ReplicaCount), true}
		upOptions = []string{"--no-start", "--no-recreate"}
		composeCommand = append([]string{"sh", "-c", fmt.Sprintf(`"$@" && exec docker %s %s`, startVerb, own.name), "sh"}, composeCommand...)
	}
	service.Launch.Command = slices.Concat(composeCommand, []string{"up", "--no-deps"}, upOptions, []string{"--", source.Name})
	service.Launch.Env = t.options.Variables
	service.StopTimeout = max(service.StopTimeout, convertDuration(source.StopGracePeriod)+stopMargin)
	if t.isOneshot[source.Name] {
		service.Type = manifest.TypeOneshot
		return
	}
	// Unlike docker stop, this succeeds if the container was never created.
	service.Launch.StopCommand = slices.Concat(composeCommand, []string{"stop", "--", source.Name})
	if own.isReplica {
		service.Launch.StopCommand = []string{"sh", "-c", fmt.Sprintf(`id=$(docker ps --quiet --filter "name=^%s$") && { test -z "$id" || docker stop "$id"; }`, own.name)}
	}
	service.Type, service.Launch.Probe = manifest.TypeExternal, t.translateProbe(source, own)
	if source.HealthCheck != nil {
		service.StartEstimate = cmp.Or(convertDuration(source.HealthCheck.StartPeriod), service.StartEstimate)
	}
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
