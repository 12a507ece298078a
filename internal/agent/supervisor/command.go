package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lumen.example/lumen.git/internal/manifest"
)

const defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// A command is ready to execute. Its fields may hold secrets, so no error includes them.
type command struct {
	path            string
	arguments       []string
	environment     []string
	directory       string
	credential      *syscall.Credential // nil for the agent's user
	extraFile       *os.File            // if set, it becomes fork.ExtraDescriptor
	wrappedPath     string              // if set, path is the wrapper, which runs this executable
	keepsProtection bool                // see getProtection
	settingsDigest  uint64              // only of a main process
	launchHooks
}

func (a *attempt) buildLumenVariables() map[string]string {
	config := &a.supervisor.config
	variables := map[string]string{
		"LUMEN_SERVICE":        a.spec.ServiceName,
		"LUMEN_INDEX":          fmt.Sprint(a.spec.Index),
		"LUMEN_MACHINE":        config.MachineName,
		"LUMEN_ADDRESS":        a.getEndpoint().Addr().String(),
		"LUMEN_PORT":           fmt.Sprint(a.getEndpoint().Port()),
		"LUMEN_GENERATION":     fmt.Sprint(a.grant.Generation),
		"LUMEN_DATA_DIRECTORY": a.paths.dataDirectory,
		"LUMEN_DISCOVERY_URL":  config.DiscoveryURL,
	}
	if a.spec.Type == manifest.TypeGated {
		variables["LUMEN_CALLER_ID"] = a.gated.callerID
	}
	if a.spec.Peers != "" {
		variables["LUMEN_PEERS"] = a.spec.Peers
	}
	return variables
}

func newVariableExpander(variables map[string]string) *strings.Replacer {
	var replacements []string
	for name, value := range variables {
		replacements = append(replacements, "${"+name+"}", value)
	}
	return strings.NewReplacer(replacements...)
}

// buildCommand expands ${LUMEN_*} in arguments, working_directory and the values of env, creates the
// data directory and locates the executable. It passes each path to notePath before it accesses it.
// An abandoned call outlives its caller, so it must not read a.record, and takes the LUMEN_* variables instead.
func (a *attempt) buildCommand(arguments []string, variables map[string]string, notePath func(field, path string)) (command, error) {
	if len(arguments) == 0 {
		return command{}, errors.New("the instance has no command on this machine")
	}
	owner, err := a.getAccount()
	if _, statErr := os.Stat(a.paths.dataDirectory); statErr != nil {
		err = a.prepareDataDirectory()
	}
	if err != nil {
		return command{}, err
	}
	expander := newVariableExpander(variables)

	environment := map[string]string{"PATH": defaultSearchPath}
	maps.Copy(environment, owner.environment)
	for name, value := range a.spec.Env {
		environment[name] = expander.Replace(value)
	}
	maps.Copy(environment, variables)
	if a.spec.Probe.Kind == manifest.ProbeNotify {
		environment["NOTIFY_SOCKET"] = a.supervisor.holder.getNotifyName()
	}

	result := command{directory: expander.Replace(a.spec.WorkingDirectory), credential: owner.credential}
	if !filepath.IsAbs(result.directory) {
		result.directory = filepath.Join(a.paths.dataDirectory, result.directory)
	}
	notePath("working_directory", result.directory)
	if info, err := os.Stat(result.directory); err != nil || !info.IsDir() {
		return command{}, errors.New("working_directory names no directory")
	}
	for _, name := range slices.Sorted(maps.Keys(environment)) {
		result.environment = append(result.environment, name+"="+environment[name])
	}
	for _, argument := range arguments {
		result.arguments = append(result.arguments, expander.Replace(argument))
	}
	result.path, err = findExecutable(result.arguments[0], environment["PATH"], result.directory, notePath)
	return result, err
}

// awaitAuxiliaryCommand is buildCommand for a caller that must return when ctx ends.
func (a *attempt) awaitAuxiliaryCommand(ctx context.Context, arguments []string) (command, error) {
	variables := a.buildLumenVariables()
	result, err := a.getBuildSlot(arguments).awaitCommand(ctx, launchHooks{}, func(notePath func(field, path string)) (command, error) {
		return a.buildCommand(arguments, variables, notePath)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("the file system of its working_directory or executable does not respond")
	}
	return result, err
}

// findExecutable resolves name by the instance's PATH and working directory, not the agent's.
func findExecutable(name, searchPath, workingDirectory string, notePath func(field, path string)) (string, error) {
	directories := filepath.SplitList(searchPath)
	if strings.Contains(name, "/") {
		directories = []string{""}
	}
	for _, directory := range directories {
		path := filepath.Join(directory, name)
		if !filepath.IsAbs(path) {
			path = filepath.Join(workingDirectory, path)
		}
		notePath("executable", path)
		if _, err := exec.LookPath(path); err == nil {
			return path, nil
		}
	}
	return "", errors.New("the command's first argument names no executable file; check it and PATH, which is " + defaultSearchPath + " unless env sets it")
}
