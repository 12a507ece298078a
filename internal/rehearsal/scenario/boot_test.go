package scenario

import (
	"testing"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func TestLoadRejectsGroupedSecondsBetweenSemicolons(t *testing.T) {
	directory := t.TempDir()
	inputtest.WriteFile(t, directory, "boot.csv", "machine;boot_seconds\nm1;1.200\n")
	_, err := Load(inputtest.WriteFile(t, directory, "scenario.yaml", "{version: 1, boot_file: boot.csv}"),
		&manifest.Manifest{Machines: []manifest.Machine{{Name: "m1"}}})
	inputtest.CheckErrors(t, err, `boot.csv:2: ambiguous boot_seconds "1.200"`)
}
