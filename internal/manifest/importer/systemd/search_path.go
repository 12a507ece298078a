package systemd

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/coreos/go-systemd/v22/unit"

	"lumen.example/lumen.git/internal/manifest/input"
)

var (
	unitTypes = []string{".service", ".target", ".socket", ".mount", ".automount", ".swap", ".timer", ".path"}
	// linkDirectives has the directive that the links in a directory with each suffix stand for.
	linkDirectives = map[string]string{".wants": "Wants", ".requires": "Requires", ".upholds": "Upholds"}
	// unitDirectoryPattern matches a file in one of systemd's own unit directories.
	unitDirectoryPattern = regexp.MustCompile(`^(/etc|/run|/lib|/usr/lib|/usr/local/lib)/systemd/system/[^/]+$`)
)

// unitName is PREFIX.TYPE, the template PREFIX@.TYPE, or its instance PREFIX@INSTANCE.TYPE.
type unitName string

func (n unitName) getType() string { return filepath.Ext(string(n)) }

func (n unitName) splitInstance() (prefix, instance string, hasAt bool) {
	return strings.Cut(strings.TrimSuffix(string(n), n.getType()), "@")
}

func (n unitName) isTemplate() bool {
	_, instance, hasAt := n.splitInstance()
	return hasAt && instance == ""
}

// replaceInstance leaves a name without "@" unchanged.
func (n unitName) replaceInstance(instance string) unitName {
	if prefix, _, hasAt := n.splitInstance(); hasAt {
		return unitName(prefix + "@" + instance + n.getType())
	}
	return n
}

// expandSpecifiers expands those that follow from the name. Others describe the host, and stay.
func (n unitName) expandSpecifiers(text string) string {
	if !strings.Contains(text, "%") {
		return text
	}
	prefix, instance, _ := n.splitInstance()
	last := prefix[strings.LastIndex(prefix, "-")+1:]
	return strings.NewReplacer("%%", "%", "%n", string(n), "%N", strings.TrimSuffix(string(n), n.getType()), "%i", instance, "%p", prefix, "%j", last,
		"%I", unit.UnitNameUnescape(instance), "%P", unit.UnitNameUnescape(prefix), "%J", unit.UnitNameUnescape(last)).Replace(text)
}

// searchPath indexes unit directories, of which earlier ones take precedence.
type searchPath struct {
	unitFiles map[unitName]string
	aliases   map[unitName]unitName
	aliasesOf map[unitName][]unitName
	// subdirectories maps a name such as db.service.d to its paths.
	subdirectories map[string][]string
	ranks          map[string]int // of the directories
	links          []string       // the paths of the symbolic links among the units
}

func indexDirectories(directories []string, errors *input.ErrorList) *searchPath {
	s := &searchPath{map[unitName]string{}, map[unitName]unitName{}, map[unitName][]unitName{}, map[string][]string{}, map[string]int{}, nil}
	for rank, directory := range directories {
		s.ranks[directory] = rank
	}
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		if err != nil {
			errors.Addf(input.Position{File: directory}, "cannot read directory: %v", err)
		}
		for _, entry := range entries {
			s.indexEntry(filepath.Join(directory, entry.Name()))
		}
	}
	return s
}

func (s *searchPath) indexEntry(path string) {
	name := unitName(filepath.Base(path))
	if name.getType() == ".d" || linkDirectives[name.getType()] != "" {
		s.subdirectories[string(name)] = append(s.subdirectories[string(name)], path)
	}
	if !slices.Contains(unitTypes, name.getType()) || s.unitFiles[name] != "" || s.aliases[name] != "" {
		return
	}
	link, _ := os.Readlink(path)
	if link != "" {
		s.links = append(s.links, path)
	}
	if target := unitName(filepath.Base(link)); target != name && target.getType() == name.getType() && s.isAlias(path, link) {
		s.aliases[name], s.aliasesOf[target] = target, append(s.aliasesOf[target], name)
	} else if _, err := os.Stat(path); err == nil {
		s.unitFiles[name] = path
	}
}

// isAlias reports whether the link at path leads into a unit directory. Otherwise it is the unit's own
// file, whatever the target's name. The directories may be a copy, in which an absolute link is broken.
func (s *searchPath) isAlias(path, target string) bool {
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	if _, err := os.Stat(target); err != nil || unitDirectoryPattern.MatchString(target) {
		return true
	}
	parent, _ := os.Stat(filepath.Dir(target))
	for directory := range s.ranks {
		if info, err := os.Stat(directory); err == nil && os.SameFile(info, parent) {
			return true
		}
	}
	return false
}

func (s *searchPath) listBrokenLinks() []string {
	return slices.DeleteFunc(slices.Clone(s.links), func(link string) bool {
		return s.findUnitFile(s.resolveAlias(unitName(filepath.Base(link)))) != ""
	})
}

// listLinks returns a directive for each entry of a unit's .wants and similar directories that is not masked.
func (s *searchPath) listLinks(name unitName, errors *input.ErrorList) (directives []directive) {
	for _, suffix := range slices.Sorted(maps.Keys(linkDirectives)) {
		for _, link := range s.listSubdirectoryEntries(name, suffix, errors) {
			if !isMasked(link) {
				directives = append(directives, directive{"Unit", linkDirectives[suffix], []string{filepath.Base(link)}, input.Position{File: link}})
			}
		}
	}
	return directives
}

// resolveAlias follows a bounded number of links.
func (s *searchPath) resolveAlias(name unitName) unitName {
	const maxLinks = 8
	for range maxLinks {
		_, instance, _ := name.splitInstance()
		target := s.aliases[name]
		if target == "" && s.unitFiles[name] == "" {
			target = s.aliases[name.replaceInstance("")]
		}
		if target == "" {
			break
		}
		name = target
		if name.isTemplate() {
			name = name.replaceInstance(instance)
		}
	}
	return name
}

// findUnitFile returns "" if neither the unit nor its template has a file.
func (s *searchPath) findUnitFile(name unitName) string {
	return cmp.Or(s.unitFiles[name], s.unitFiles[name.replaceInstance("")])
}

// listNames returns name, and then each alias of it or of its template, also through other aliases.
func (s *searchPath) listNames(name unitName) []unitName {
	_, instance, _ := name.splitInstance()
	names := []unitName{name}
	for index := 0; index < len(names); index++ {
		for _, alias := range slices.Concat(s.aliasesOf[names[index]], s.aliasesOf[names[index].replaceInstance("")]) {
			if alias.isTemplate() {
				alias = alias.replaceInstance(instance)
			}
			if !slices.Contains(names, alias) {
				names = append(names, alias)
			}
		}
	}
	return names
}

// listDirectoryOwners returns the names whose directories apply to n, in systemd's order. One may be listed twice.
func (n unitName) listDirectoryOwners() []unitName {
	prefix, instance, _ := n.splitInstance()
	owners, instances := []unitName{n, n.replaceInstance("")}, []unitName(nil)
	for index := len(prefix) - 1; index > 0; index-- {
		if prefix[index] != '-' {
			continue
		}
		owners = append(owners, unitName(prefix[:index+1]+n.getType()))
		if template := unitName(prefix[:index+1] + "@" + n.getType()); instance != "" {
			instances = append(instances, template.replaceInstance(instance), template)
		}
	}
	return append(owners, instances...)
}

// listSubdirectoryEntries returns the entries of a unit's directories with suffix, in the order of their
// names. Of equal names, the one in the earlier directory of the search path counts, then the more specific one.
func (s *searchPath) listSubdirectoryEntries(name unitName, suffix string, errors *input.ErrorList) (paths []string) {
	var directories []string
	for _, alias := range s.listNames(name) {
		for _, owner := range alias.listDirectoryOwners() {
			directories = append(directories, s.subdirectories[string(owner)+suffix]...)
		}
	}
	slices.SortStableFunc(directories, func(a, b string) int { return s.ranks[filepath.Dir(a)] - s.ranks[filepath.Dir(b)] })
	byName := map[string]string{}
	for _, directory := range slices.Backward(append(directories, s.subdirectories[name.getType()[1:]+suffix]...)) {
		entries, err := os.ReadDir(directory)
		if err != nil {
			errors.Addf(input.Position{File: directory}, "cannot read directory: %v", err)
		}
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), ".") { // systemd ignores hidden files
				byName[entry.Name()] = filepath.Join(directory, entry.Name())
			}
		}
	}
	for _, entryName := range slices.Sorted(maps.Keys(byName)) {
		paths = append(paths, byName[entryName])
	}
	return paths
}
