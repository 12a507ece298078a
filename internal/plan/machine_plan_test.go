package plan

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func TestDecodeNextForMachineEqualsDecodeForMachine(t *testing.T) {
	sharedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		declared := &manifest.Manifest{
			Domains:  []manifest.Domain{{Parent: region.NoDomain}},
			Machines: []manifest.Machine{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}},
			Services: []manifest.Service{{Name: "a", Policy: manifest.NewPolicy()}, {Name: "b", Policy: manifest.NewPolicy(), DependsOn: []manifest.Dependency{{Service: 0}}}},
		}
		full := Compile(declared)
		full.Revision.ChangeCount = maxCompressedChangeCount
		for range 12 {
			encodedActive := full.Encode()
			active, activeErr := DecodeForMachine(encodedActive, 0)
			changeService(t, &declared.Services[rapid.IntRange(0, 1).Draw(t, "service")])
			successor := NewSuccessor(full, 1)
			successor.ReclaimRows(full.BaseGeneration+1, func(region.InstanceID) bool { return true })
			successor.Declare(Compile(declared), true)
			next, buildErr := successor.Build()
			expected, expectedErr := DecodeForMachine(next.Encode(), 0)
			actual, err := active.DecodeNextForMachine(encodedActive, next.Encode(), 0)
			if err := errors.Join(activeErr, buildErr, expectedErr, err); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("DecodeNextForMachine() = %+v, %v; expected %+v", actual, err, expected)
			}
			if unchanged, _ := DecodeForMachine(encodedActive, 0); !reflect.DeepEqual(active, unchanged) {
				t.Fatal("DecodeNextForMachine() modified the active plan")
			}
			if &actual.Machines[0] == &active.Machines[0] {
				sharedCount++
			}
			full = next
		}
	})
	if sharedCount == 0 {
		t.Error("no plan shares its machines with the one before")
	}
}

func changeService(t *rapid.T, service *manifest.Service) {
	switch rapid.IntRange(0, 4).Draw(t, "change") {
	case 4:
		service.MinReady++
	case 3:
		service.Instances = service.Instances[min(1, len(service.Instances)):]
	case 2:
		slices.Reverse(service.Instances)
	default:
		machine, port := rapid.IntRange(0, 2).Draw(t, "machine"), rapid.SampledFrom([]uint16{0, RelayPort}).Draw(t, "port")
		service.Instances = append(service.Instances, manifest.Instance{Machine: region.MachineID(machine), Port: port})
	}
}
