package main

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// listRoutes returns the first group of each match, with each {wildcard} or UPPERCASE segment as *.
func listRoutes(pattern, text string) []string {
	routes := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		routes[regexp.MustCompile(`/(\{[a-z.]+\}|[A-Z]+)`).ReplaceAllString(strings.TrimSuffix(match[1], "{$}"), "/*")] = true
	}
	return slices.Sorted(maps.Keys(routes))
}

func readFiles(t *testing.T, patterns ...string) (text string) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob("../../" + pattern)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			content, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text += string(content)
		}
	}
	return text
}

func TestAPIReferenceListsExactlyTheRegisteredRoutes(t *testing.T) {
	source := readFiles(t, "internal/server/*.go", "internal/agent/*.go", "internal/cluster/membership/*.go", "internal/network/metrics/*.go")
	// A route that is registered as "PUT "+somePath gets the value of that constant.
	for _, constant := range regexp.MustCompile(`(\w+Path) += "(/[^"]*")`).FindAllStringSubmatch(source, -1) {
		source = strings.ReplaceAll(source, `"+`+constant[1]+",", constant[2]+",")
	}
	expected := listRoutes(`\.Handle(?:Func)?\("([^"]+)"`, source)
	actual := listRoutes("`((?:GET|POST|PUT|DELETE) /[^`?]*)", readFiles(t, "docs/api.md"))
	if difference := cmp.Diff(expected, actual); difference != "" || len(expected) == 0 {
		t.Errorf("routes (- only in the code, + only in docs/api.md):\n%s", difference)
	}
}
