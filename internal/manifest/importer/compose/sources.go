package compose

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest/input"
)

var (
	remotePathPattern = regexp.MustCompile(`^([a-z+]+://|git@)`)
	variablePattern   = regexp.MustCompile(`\$\{?(\w+)`)
	errorPathPattern  = regexp.MustCompile(`services[.\[]([\w-]+)\]?((?:\.\w+)*)`)
)

// sources finds the file and line of a declaration, which compose-go does not keep. Reading the files
// first also applies Lumen's limits of size and nesting to them.
type sources struct {
	errors   *input.ErrorList
	mainFile string
	// services has the declarations of each service by file, and projectFiles the files that are not only extended.
	services      map[string]map[string][]declaration
	projectFiles  []string
	variableLines map[string]input.Position
}

type declaration struct {
	input.Value
	position input.Position
	// These name what it extends.
	baseFile, baseService string
}

func readSources(files []string, errors *input.ErrorList) *sources {
	s := &sources{errors: errors, mainFile: files[0], services: map[string]map[string][]declaration{}, variableLines: map[string]input.Position{}}
	for _, path := range files {
		s.readProjectFile(path, filepath.Dir(files[0]))
	}
	return s
}

// readProjectFile resolves the file's references against directory.
func (s *sources) readProjectFile(path, directory string) {
	if !slices.Contains(s.projectFiles, path) {
		s.projectFiles = append(s.projectFiles, path)
		s.readFile(path, directory)
	}
}

func (s *sources) readFile(path, directory string) {
	if s.services[path] != nil {
		return
	}
	s.services[path] = map[string][]declaration{}
	for _, document := range input.ReadDocuments(path, s.errors) {
		document.GetField("services").ParseEntries(func(name, service input.Value) {
			declared := declaration{Value: service, position: name.Position(), baseFile: path}
			if extends := service.GetField("extends"); !extends.IsMapping() {
				declared.baseService = extends.ParseText()
			} else {
				declared.baseService = extends.GetField("service").ParseText()
				if extends.GetField("file").IsSet() {
					declared.baseFile = resolvePath(extends.GetField("file"), directory)
					if declared.baseFile != "" {
						s.readFile(declared.baseFile, filepath.Dir(declared.baseFile))
					}
				}
			}
			s.services[path][name.ParseText()] = append(s.services[path][name.ParseText()], declared)
		})
		for item := range document.GetField("include").ParseList() {
			s.readInclude(item, directory)
		}
	}
	text, _ := input.ReadText(path, s.errors)
	for index, line := range bytes.Split(text, []byte("\n")) {
		for _, match := range variablePattern.FindAllSubmatch(line, -1) {
			if name := string(match[1]); s.variableLines[name].Line == 0 && !bytes.HasPrefix(bytes.TrimSpace(line), []byte("#")) {
				s.variableLines[name] = input.Position{File: path, Line: index + 1}
			}
		}
	}
}

func (s *sources) readInclude(item input.Value, directory string) {
	if item.IsMapping() {
		item = item.GetField("path")
	}
	if item.IsList() {
		for path := range item.ParseList() {
			s.readInclude(path, directory)
		}
	} else if path := resolvePath(item, directory); path != "" {
		s.readProjectFile(path, filepath.Dir(path))
	}
}

// resolvePath returns "" for a path that is remote or is not found. compose-go judges the latter: the
// path may have a variable, or belong to a service that nothing uses.
func resolvePath(value input.Value, directory string) string {
	path := value.ParseText()
	if remotePathPattern.MatchString(path) {
		value.Reportf("a remote file is not fetched; save it and name its local path")
		return ""
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	if info, err := os.Stat(path); err != nil || info.IsDir() {
		return ""
	}
	return path
}

func (s *sources) countServices() (count int) {
	for _, services := range s.services {
		count += len(services)
	}
	return count
}

// listDeclarations returns what a service is merged from, the strongest first.
func (s *sources) listDeclarations(service string) (declarations []declaration) {
	for _, path := range slices.Backward(s.projectFiles) {
		declarations = append(declarations, s.services[path][service]...)
	}
	for index := 0; index < len(declarations); index++ {
		for _, base := range s.services[declarations[index].baseFile][declarations[index].baseService] {
			if !slices.Contains(declarations, base) {
				declarations = append(declarations, base)
			}
		}
	}
	return declarations
}

// locateKey returns where a service sets the nested keys, or else where it is declared.
func (s *sources) locateKey(service string, keys ...string) input.Position {
	declarations := s.listDeclarations(service)
	for _, declared := range declarations {
		if value := declared.GetField(keys...); len(keys) > 0 && value.IsDeclared() {
			return value.Position()
		}
	}
	if len(declarations) == 0 {
		return input.Position{File: s.mainFile}
	}
	return declarations[0].position
}

func (s *sources) locateDependency(service, dependency string) input.Position {
	for _, key := range []string{"depends_on", "links", "volumes_from", "network_mode", "ipc", "pid", "uts", "cgroup"} {
		for _, declared := range s.listDeclarations(service) {
			references := []input.Value{declared.GetField(key)}
			if value := references[0]; value.IsList() {
				references = slices.Collect(value.ParseList())
			} else if value.IsMapping() {
				references = nil
				value.ParseEntries(func(name, _ input.Value) { references = append(references, name) })
			}
			for _, reference := range references {
				if slices.Contains(strings.Split(reference.ParseText(), ":"), dependency) {
					return reference.Position()
				}
			}
		}
	}
	return s.locateKey(service)
}

func (s *sources) locateVariable(name string) input.Position {
	return cmp.Or(s.variableLines[name], input.Position{File: s.mainFile})
}

// locateError finds the key path, such as services.db.ports, in an error of compose-go.
func (s *sources) locateError(err error) input.Position {
	match := errorPathPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return input.Position{File: s.mainFile}
	}
	return s.locateKey(match[1], strings.Split(match[2], ".")[1:]...)
}
