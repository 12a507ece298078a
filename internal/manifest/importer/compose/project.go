package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/consts"
	"github.com/compose-spec/compose-go/v2/dotenv"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/sirupsen/logrus"

	"lumen.example/lumen.git/internal/manifest/input"
)

// placeholder stands for a required variable that is not set. It is valid as a number, a name and a path.
const placeholder = "0"

// loadProject uses compose-go's loader and not its cli package, which reads the process's environment.
func (t *translator) loadProject(ctx context.Context) (*types.Project, error) {
	logrus.SetOutput(io.Discard) // the library's warnings have no position; notes replace them
	directory, err := filepath.Abs(filepath.Dir(t.options.Files[0]))
	if err != nil {
		return nil, err
	}
	variables, err := t.readVariables(directory)
	if err != nil {
		return nil, err
	}
	unset := unsetVariables{}
	details := types.ConfigDetails{WorkingDir: directory, ConfigFiles: types.ToConfigFiles(t.options.Files), Environment: variables}
	project, err := loader.LoadWithContext(ctx, details, func(options *loader.Options) {
		name := cmp.Or(t.options.ProjectName, variables[consts.ComposeProjectName])
		options.SetProjectName(cmp.Or(name, loader.NormalizeProjectName(filepath.Base(directory)), "default"), name != "")
		// The consistency check rejects cycles, and takes exponential time.
		options.SkipConsistencyCheck, options.SkipResolveEnvironment, options.SkipResolveLabels = true, true, true
		options.MaxNodeVisits = input.MaxDocumentValues
		options.Interpolate.Substitute = func(text string, lookUp template.Mapping) (string, error) {
			result, err := unset.substituteVariables(text, lookUp)
			if result != text && strings.Contains(result, variables["PWD"]) { // possibly through a variable of an env file
				t.usedPWD = variables["PWD"]
			}
			return result, err
		}
		options.Profiles = t.options.Profiles
		if len(options.Profiles) == 0 {
			options.Profiles = strings.Fields(strings.ReplaceAll(variables[consts.ComposeProfiles], ",", " "))
		}
	})
	names := slices.Sorted(maps.Keys(unset))
	if err != nil && len(names) > 0 {
		err = fmt.Errorf("%w (not set: %s; pass --env or --env-file)", err, strings.Join(names, ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("%v: %w", t.sources.locateError(err), err)
	}
	for _, name := range names {
		t.AddNotef(t.sources.locateVariable(name), "variable %s is not set, and is read as %q; pass --env or --env-file", name, unset[name])
	}
	return project, nil
}

func (t *translator) readVariables(directory string) (map[string]string, error) {
	files := t.options.EnvFiles
	if info, err := os.Stat(filepath.Join(directory, ".env")); len(files) == 0 && err == nil && !info.IsDir() {
		files = []string{filepath.Join(directory, ".env")}
	}
	environment := map[string]string{"PWD": directory}
	maps.Copy(environment, t.options.Variables)
	variables, err := dotenv.GetEnvFromFile(environment, files)
	maps.Copy(variables, environment)
	return variables, err
}

// unsetVariables maps the variables without a value or a default to what they were read as.
type unsetVariables map[string]string

func (u unsetVariables) substituteVariables(text string, lookUp template.Mapping) (string, error) {
	if !strings.Contains(text, "$") {
		return text, nil
	}
	for name, variable := range template.ExtractVariables(map[string]any{"": text}, template.DefaultPattern) {
		hasDefault := variable.DefaultValue+variable.PresenceValue != "" || strings.Contains(text, name+":-}") || strings.Contains(text, name+"-}")
		if _, isSet := lookUp(name); !isSet && !hasDefault && u[name] == "" {
			u[name] = ""
		}
	}
	for required := []string{}; ; {
		result, err := template.Substitute(text, func(name string) (string, bool) {
			if slices.Contains(required, name) {
				return placeholder, true
			}
			return lookUp(name)
		})
		missing, isMissing := errors.AsType[*template.MissingRequiredError](err)
		if !isMissing || slices.Contains(required, missing.Variable) {
			return result, err
		}
		required, u[missing.Variable] = append(required, missing.Variable), placeholder
	}
}
