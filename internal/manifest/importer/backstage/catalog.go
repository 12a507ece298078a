package backstage

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"lumen.example/lumen.git/internal/manifest/input"
)

const defaultNamespace = "default"

var standardKinds = []string{"component", "resource", "api", "system", "domain", "group", "user", "template", "location"}

var apiVersionPattern = regexp.MustCompile(`apiVersion.*backstage\.io/`)

// entityID is a reference in lower case, as Backstage compares it.
type entityID struct{ kind, namespace, name string }

func (id entityID) String() string { return id.kind + ":" + id.namespace + "/" + id.name }

// parseReference reads [KIND:][NAMESPACE/]NAME.
func parseReference(text, defaultKind, defaultNamespace string) entityID {
	id := entityID{defaultKind, defaultNamespace, strings.ToLower(text)}
	if kind, rest, hasKind := strings.Cut(id.name, ":"); hasKind {
		id.kind, id.name = kind, rest
	}
	if namespace, rest, hasNamespace := strings.Cut(id.name, "/"); hasNamespace {
		id.namespace, id.name = namespace, rest
	}
	return id
}

func parseEntityID(entity input.Value) entityID {
	return entityID{
		strings.ToLower(entity.GetField("kind").ParseText()),
		strings.ToLower(cmp.Or(entity.GetField("metadata", "namespace").ParseText(), defaultNamespace)),
		strings.ToLower(entity.GetField("metadata", "name").ParseText()),
	}
}

// readPath reads a file, or the catalog files below a directory.
func (t *translator) readPath(root string) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		t.readFile(root)
		return
	}
	// The callback records each error and returns none.
	_ = filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			t.errors.Addf(input.Position{File: path}, "cannot read directory: %v", err)
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case !entry.IsDir() && slices.Contains([]string{".yaml", ".yml"}, strings.ToLower(filepath.Ext(path))) && t.isCatalogFile(path):
			t.readFile(path)
		}
		return nil
	})
}

// isCatalogFile passes over the other YAML files of a repository, which may be templates and not even parse.
func (t *translator) isCatalogFile(path string) bool {
	var problems input.ErrorList
	text, _ := input.ReadText(path, &problems)
	for _, problem := range problems.Errors {
		t.AddNotef(problem.Position, "skipped: %s", problem.Message)
	}
	return apiVersionPattern.Match(text)
}

func (t *translator) readFile(path string) {
	absolute, _ := filepath.Abs(path)
	resolved, _ := filepath.EvalSymlinks(absolute)
	if key := cmp.Or(resolved, path); !t.isRead[key] {
		t.isRead[key], t.InputPaths = true, append(t.InputPaths, path)
		for _, document := range input.ReadDocuments(path, &t.errors) {
			t.readDocument(document)
		}
	}
}

// readDocument takes an entity, or a list of them as the catalog's API returns it.
func (t *translator) readDocument(document input.Value) {
	if items := document.GetField("items"); items.IsList() {
		t.pages.addPage(document)
		document = items
	}
	if document.IsList() {
		for item := range document.ParseList() {
			t.readDocument(item)
		}
		return
	}
	if !strings.Contains(document.GetField("apiVersion").ParseText(), "backstage.io/") {
		t.AddNotef(document.Position(), "skipped: the apiVersion is not of backstage.io")
		return
	}
	id := parseEntityID(document)
	document.GetField("kind").Require()
	document.GetField("metadata", "name").Require()
	switch first, isDuplicate := t.entities[id]; {
	case strings.Contains(id.name, "${{"):
		t.AddNotef(document.Position(), "skipped: the skeleton of a template")
	case id.kind == "location":
		t.followLocation(document.GetField("spec"))
	case !slices.Contains(standardKinds, id.kind):
		t.AddNotef(document.Position(), "skipped: %.80q is no standard kind of entity", id.kind)
	case isDuplicate:
		t.AddNotef(document.Position(), "%v is also declared at %v; it has the relations of both", id, first[0].Position())
		fallthrough
	default:
		t.entities[id] = append(t.entities[id], document)
	}
}

func (t *translator) followLocation(spec input.Value) {
	for _, target := range append(slices.Collect(spec.GetField("targets").ParseList()), spec.GetField("target")) {
		if !target.IsSet() {
			continue
		}
		if strings.Contains(target.ParseText(), "://") {
			t.AddNotef(target.Position(), "a remote location is not fetched; save it and pass its path")
			continue
		}
		paths := expandTarget(target)
		if len(paths) == 0 {
			t.AddNotef(target.Position(), "the location %q matches no file", target.ParseText())
		}
		for _, path := range paths {
			t.readFile(path)
		}
	}
}

// expandTarget returns the files that a location's pattern matches. The directory of the declaring
// file is no part of the pattern, since its name may have brackets.
func expandTarget(target input.Value) []string {
	root, pattern := doublestar.SplitPattern(filepath.Clean(target.ParseText()))
	if !filepath.IsAbs(root) {
		root = filepath.Join(filepath.Dir(target.Position().File), root)
	}
	// Like Backstage's own glob, ** follows no symbolic link.
	paths, err := doublestar.Glob(os.DirFS(root), pattern, doublestar.WithFilesOnly(), doublestar.WithNoFollow(), doublestar.WithFailOnIOErrors())
	if err != nil {
		target.Reportf("cannot expand the location %.80q: %v", target.ParseText(), err)
	}
	for index, path := range paths {
		paths[index] = filepath.Join(root, path)
	}
	return paths
}
