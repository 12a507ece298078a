package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a target with a colon is an absolute URL
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readPages returns the text of each Markdown page by its path, without code blocks.
func readPages(t *testing.T, files fs.FS) map[string]string {
	pages := map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "examples/*/*.md"} {
		names, _ := fs.Glob(files, pattern)
		for _, name := range names {
			content, err := fs.ReadFile(files, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = codeBlockPattern.ReplaceAllString(string(content), "")
		}
	}
	if pages["README.md"] == "" {
		t.Fatal("README.md is missing")
	}
	return pages
}

// listMatches returns the first group of each match.
func listMatches(pattern *regexp.Regexp, text string) (groups []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func listLinks(text string) []string {
	return listMatches(linkPattern, codeSpanPattern.ReplaceAllString(text, ""))
}

// hasAnchor derives anchors from headings as GitHub does.
func hasAnchor(text, anchor string) bool {
	return slices.ContainsFunc(listMatches(headingPattern, text), func(heading string) bool {
		return anchor == strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	})
}

// listDeadLinks returns "PAGE: LINK" for each relative link whose file or anchor is not in files.
func listDeadLinks(t *testing.T, files fs.FS) (deadLinks []string) {
	pages := readPages(t, files)
	for name, text := range pages {
		for _, link := range listLinks(text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			_, err := fs.Stat(files, target)
			if err != nil || anchor != "" && !hasAnchor(pages[target], anchor) {
				deadLinks = append(deadLinks, name+": "+link)
			}
		}
	}
	slices.Sort(deadLinks)
	return deadLinks
}

func TestLinksResolve(t *testing.T) {
	for _, link := range listDeadLinks(t, repository) {
		t.Errorf("dead link in %s", link)
	}
}

func TestLinksResolveWithinThePackage(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "../../deploy/install-docs.sh", directory).CombinedOutput()
	if err != nil {
		t.Fatalf("deploy/install-docs.sh: %v\n%s", err, output)
	}
	for _, link := range listDeadLinks(t, os.DirFS(directory)) {
		t.Errorf("dead link in the output of deploy/install-docs.sh, in %s", link)
	}
}

func TestLinkCheckCanFail(t *testing.T) {
	actual := listDeadLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#an-agents-min_ready) [b](docs/b.md) [c](https://example.com) `[d](code)`")},
		"docs/a.md": {Data: []byte("# An agent's `min_ready`\n```\n# comment\n```\n[e](#comment) [f](../README.md) [g](../../outside.md)")},
	})
	expected := []string{"README.md: docs/b.md", "docs/a.md: #comment", "docs/a.md: ../../outside.md"}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("dead links (- expected, + actual):\n%s", difference)
	}
}

func TestIndexesLinkEveryPage(t *testing.T) {
	pages := readPages(t, repository)
	for name := range pages {
		directory, file := path.Split(name)
		isIndexed := file == "README.md" || slices.Contains(listLinks(pages[directory+"README.md"]), file)
		if (directory == "docs/" || directory == "journal/") && !isIndexed {
			t.Errorf("%sREADME.md has no link to %s", directory, file)
		}
	}
}
