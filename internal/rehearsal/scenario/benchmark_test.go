package scenario

import (
	"fmt"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// BenchmarkLoad reads a durations file with 2.1M rows.
func BenchmarkLoad(b *testing.B) {
	declared := &manifest.Manifest{}
	for id := range 18_000 {
		declared.Services = append(declared.Services, manifest.Service{Name: fmt.Sprintf("service-%05d", id), Instances: make([]manifest.Instance, 117)})
	}
	played := NewDefault(declared)
	for id, starts := range played.Starts {
		for index := range starts {
			starts[index].Duration = time.Duration(10_000+id+index) * time.Millisecond
		}
	}
	path, err := Write(b.TempDir(), declared, played)
	inputtest.CheckErrors(b, err)
	inputtest.MeasureCPUTime(b, func() {
		_, err := Load(path, declared)
		inputtest.CheckErrors(b, err)
	})
}
