package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// TruePrefix begins the names of the files of the corrected manifest, which a region with errors has.
const TruePrefix = "true-"

// WriteRegion generates a region and stores it in outputDirectory, which must be absent or empty.
func WriteRegion(outputDirectory string, options Options) (manifestPath, scenarioPath string, err error) {
	entries, err := os.ReadDir(outputDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", "", fmt.Errorf("read output directory: %w", err)
	}
	if len(entries) > 0 {
		return "", "", fmt.Errorf("output directory %q is not empty: it contains %q", outputDirectory, entries[0].Name())
	}
	declared, actual, err := Generate(options)
	if err != nil {
		return "", "", err
	}
	if manifestPath, err = manifest.Write(outputDirectory, declared); err != nil {
		return "", "", err
	}
	if len(options.Errors) > 0 {
		if err := manifest.WriteVariant(outputDirectory, TruePrefix, CorrectManifest(declared, actual)); err != nil {
			return "", "", err
		}
	}
	scenarioPath, err = scenario.Write(outputDirectory, declared, actual)
	return manifestPath, scenarioPath, err
}
