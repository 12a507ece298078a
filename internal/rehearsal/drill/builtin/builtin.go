// Package builtin holds the region and scenario that lumen drill runs without arguments.
package builtin

import (
	"embed"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

//go:embed region.yaml scenario.yaml boot.csv
var files embed.FS

// Load returns the built-in region and its scenario.
func Load() (*manifest.Manifest, *scenario.Scenario, error) {
	directory, err := os.MkdirTemp("", "lumen-builtin-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(directory)
	if err := os.CopyFS(directory, files); err != nil {
		return nil, nil, err
	}
	declared, err := manifest.Load(filepath.Join(directory, "region.yaml"))
	if err != nil {
		return nil, nil, err
	}
	played, err := scenario.Load(filepath.Join(directory, "scenario.yaml"), declared)
	return declared, played, err
}
