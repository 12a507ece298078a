package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var bugIDPattern = regexp.MustCompile(`\b[a-z]+/\d{2,3}\b`)

func TestEveryBugScriptIsAKnownIssueOrAFixedBug(t *testing.T) {
	repository, isDescribed := os.DirFS("../.."), map[string]bool{}
	entries, _ := fs.Glob(repository, "journal/bugs/*.md") // the patterns are valid
	scripts, _ := fs.Glob(repository, "tests/regression/*/[0-9][0-9]*-*")
	if len(scripts) == 0 {
		t.Fatal("tests/regression has no script")
	}
	for _, file := range append(entries, "README.md") {
		content, err := fs.ReadFile(repository, file)
		if err != nil {
			t.Fatal(err)
		}
		for _, id := range bugIDPattern.FindAllString(string(content), -1) {
			isDescribed[id] = true
		}
	}
	for _, script := range scripts {
		number, _, _ := strings.Cut(path.Base(script), "-")
		if id := path.Base(path.Dir(script)) + "/" + number; !isDescribed[id] {
			t.Errorf("neither the README's known issues nor journal/bugs name %s", id)
		}
	}
}
