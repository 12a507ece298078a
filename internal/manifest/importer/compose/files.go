package compose

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/consts"

	"lumen.example/lumen.git/internal/manifest/input"
)

// contentPattern matches a line of YAML that is no comment.
var contentPattern = regexp.MustCompile(`(?m)^\s*[^#\s]`)

// selectFiles adds the files that docker compose reads without --file, and drops the overrides that declare nothing.
func (t *translator) selectFiles() error {
	files := t.options.Files
	if len(files) == 1 && slices.Contains(defaultFileNames, filepath.Base(files[0])) && !t.options.NoOverride {
		added, err := t.listImplicitFiles(files[0])
		if err != nil {
			return err
		}
		files = slices.Concat(files, added)
	}
	t.InputPaths = slices.Clone(files)
	t.options.Files = slices.Concat(files[:1], slices.DeleteFunc(slices.Clone(files[1:]), func(path string) bool {
		text, isRead := input.ReadText(path, &input.ErrorList{}) // readSources reports a failure
		return isRead && !contentPattern.Match(text)
	}))
	return nil
}

// listImplicitFiles returns the files that follow mainFile. COMPOSE_FILE replaces the search for an override file.
func (t *translator) listImplicitFiles(mainFile string) (paths []string, err error) {
	absolute, err := filepath.Abs(mainFile)
	if err != nil {
		return nil, err
	}
	directory := filepath.Dir(absolute)
	variables, err := t.readVariables(directory)
	if err != nil {
		return nil, err
	}
	list, cause := variables[consts.ComposeFilePath], "as by docker compose without --file"
	if list != "" {
		for path := range strings.SplitSeq(list, cmp.Or(variables[consts.ComposePathSeparator], ":")) {
			if !filepath.IsAbs(path) {
				path = filepath.Join(directory, path)
			}
			paths = append(paths, filepath.Clean(path))
		}
		if paths[0] != absolute {
			t.AddNotef(input.Position{File: mainFile}, "docker compose reads other files, because COMPOSE_FILE is %.200q; pass those to import them", list)
			return nil, nil
		}
		paths, cause = paths[1:], "because COMPOSE_FILE names it"
	} else if path := findOverrideFile(filepath.Dir(mainFile)); path != "" {
		paths = []string{path}
	}
	for _, path := range paths {
		t.AddNotef(input.Position{File: path}, "read too, %s; --no-override leaves it out", cause)
	}
	return paths, nil
}
