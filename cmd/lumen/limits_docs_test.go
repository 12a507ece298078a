package main

import (
	"errors"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// constantImporter evaluates the constants of a package from its source, and nothing else of it.
type constantImporter map[string]*types.Package

func (i constantImporter) Import(path string) (*types.Package, error) {
	directory, isLocal := strings.CutPrefix(path, "lumen.example/lumen.git/")
	if !isLocal && path != "time" {
		return nil, errors.ErrUnsupported
	}
	if i[path] == nil {
		var files []*ast.File
		positions := token.NewFileSet()
		addFile := func(name string, source any) {
			if file, err := parser.ParseFile(positions, name, source, 0); err == nil && !strings.HasSuffix(name, "_test.go") {
				files = append(files, file)
			}
		}
		names, _ := filepath.Glob(filepath.Join("../..", directory, "*.go"))
		for _, name := range names {
			addFile(name, nil)
		}
		if !isLocal {
			addFile("time.go", "package time; const Millisecond, Second, Minute, Hour = 1e6, 1e9, 60e9, 3600e9")
		}
		i[path], _ = (&types.Config{Importer: i, IgnoreFuncBodies: true, Error: func(error) {}}).Check(path, positions, files, nil)
	}
	return i[path], nil
}

// parseLimit returns a count, bytes or nanoseconds, or 0.
func parseLimit(text string) float64 {
	if duration, err := time.ParseDuration(text); err == nil {
		return float64(duration)
	}
	digits, unit, _ := strings.Cut(strings.ReplaceAll(text, ",", ""), " ")
	number, _ := strconv.ParseFloat(digits, 64)
	return number * map[string]float64{"": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}[unit]
}

func TestDocumentedLimitsEqualTheirConstants(t *testing.T) {
	rows := regexp.MustCompile("(?m)\\| ([^|\n]+) \\| `([\\w/]+)\\.(\\w+)` \\|$").FindAllStringSubmatch(readFiles(t, "docs/limits.md"), -1)
	if len(rows) < 50 {
		t.Fatalf("docs/limits.md has %d limits, expected at least 50", len(rows))
	}
	packages := constantImporter{}
	for _, row := range rows {
		documented, directory, name := row[1], row[2], row[3]
		if directory != "client" {
			directory = "internal/" + directory
		}
		imported, _ := packages.Import("lumen.example/lumen.git/" + directory)
		if declared, isConstant := imported.Scope().Lookup(name).(*types.Const); !isConstant {
			t.Errorf("%s has no constant %s; update docs/limits.md", directory, name)
		} else if actual, _ := constant.Float64Val(declared.Val()); actual != parseLimit(documented) || actual == 0 {
			t.Errorf("%s.%s = %v, but docs/limits.md says %s", directory, name, declared.Val(), documented)
		}
	}
}
