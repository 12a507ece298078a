package datadir

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// maxLaunchBytes bounds a decompressed LaunchFile: over 10 KiB for each of 90,000 services.
const maxLaunchBytes = 1 << 30

// Launches holds the commands, environments and probes of services. It may contain secrets.
type Launches map[region.ServiceID]manifest.Launch

// launchDocument is the JSON inside LaunchFile. The zstd frame around it carries the checksum.
type launchDocument struct {
	Version    int      `json:"version"`
	PlanDigest string   `json:"plan_digest"` // of the plan that the service IDs refer to
	Services   Launches `json:"services"`
}

var getCompressor = sync.OnceValues(func() (*zstd.Encoder, error) {
	const windowBytes = 128 << 10 // with the default, each processor keeps 8 MiB
	return zstd.NewWriter(nil, zstd.WithEncoderCRC(true), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true))
})

// SelectForMachine returns the launches of the services that have an instance on machine.
func (l Launches) SelectForMachine(compiled *plan.Plan, machine region.MachineID) Launches {
	return l.selectForInstances(compiled, compiled.Machines[machine].Instances)
}

func (l Launches) selectForInstances(compiled *plan.Plan, instances []region.InstanceID) Launches {
	selected := make(Launches)
	for _, instance := range instances {
		service := compiled.GetServiceID(instance)
		if launch, found := l[service]; found {
			selected[service] = launch
		}
	}
	return selected
}

// EncodeLaunches returns launches in the format of LaunchFile, which is also their wire format.
func (c *Cluster) EncodeLaunches(launches Launches) ([]byte, error) {
	return launches.encode(c.PlanDigest)
}

func (l Launches) encode(planDigest string) ([]byte, error) {
	compressor, err := getCompressor()
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(launchDocument{FormatVersion, planDigest, l})
	if err != nil {
		return nil, fmt.Errorf("encode launch fields: %w", err)
	}
	if len(content) > maxLaunchBytes {
		return nil, fmt.Errorf("launch fields take %d bytes; the limit is %d", len(content), maxLaunchBytes)
	}
	return compressor.EncodeAll(content, nil), nil
}

// ReadLaunches returns the stored launches.
func (d *Directory) ReadLaunches(compiled *plan.Plan) (Launches, error) {
	path := filepath.Join(d.Path, LaunchFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	launches, err := d.DecodeLaunches(encoded, compiled)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return launches, nil
}

// DecodeLaunches verifies the checksum and plan digest of encoded, and that it covers every service
// of the directory's machine, or for a ledger node every service. A nil compiled omits the last check.
func (d *Directory) DecodeLaunches(encoded []byte, compiled *plan.Plan) (Launches, error) {
	launches, err := decodeLaunches(encoded, d.Config.PlanDigest)
	switch machine, isMachine := d.Config.Identity.MachineID(); {
	case err != nil || compiled == nil:
		return launches, err
	case !isMachine:
		return launches, launches.checkCoverage(compiled, nil)
	case int(machine) >= len(compiled.Machines):
		return nil, fmt.Errorf("%s is not among the plan's %d machines", d.Config.Identity, len(compiled.Machines))
	default:
		return launches, launches.checkCoverage(compiled, &machine)
	}
}

func decodeLaunchDocument(encoded []byte) (document launchDocument, err error) {
	content, err := diskformat.DecompressFrame(encoded, maxLaunchBytes)
	if err != nil {
		return document, fmt.Errorf("decompress launch fields: %w", err)
	}
	if err := decodeVersionedJSON(content, &document, &document.Version); err != nil {
		return document, fmt.Errorf("decode launch fields: %w", err)
	}
	return document, nil
}

// DecodeAnyLaunches decodes the launches of a plan that the caller has named in its request.
func DecodeAnyLaunches(encoded []byte) (Launches, error) {
	document, err := decodeLaunchDocument(encoded)
	return document.Services, err
}

// EncodeReplacementLaunches returns the launch fields that the machine of some replacements may know.
func (f *PlanFiles) EncodeReplacementLaunches(replacements []region.InstanceID) ([]byte, error) {
	return f.Launches.selectForInstances(f.Plan, replacements).encode(f.Digest.String())
}

func decodeLaunches(encoded []byte, planDigest string) (Launches, error) {
	document, err := decodeLaunchDocument(encoded)
	if err != nil {
		return nil, err
	}
	if document.PlanDigest != planDigest {
		return nil, fmt.Errorf("plan digest is %.64q, expected %q", document.PlanDigest, planDigest)
	}
	return document.Services, nil
}

// checkCoverage requires the services that machine declares, or without a machine all declared services.
func (l Launches) checkCoverage(compiled *plan.Plan, machine *region.MachineID) error {
	isHosted := make([]bool, len(compiled.Services))
	if machine != nil {
		for _, instance := range compiled.Machines[*machine].Instances {
			isHosted[compiled.GetInstance(instance).Service] = true
		}
	}
	for service := range region.ServiceID(len(compiled.Services)) {
		if machine != nil && !isHosted[service] {
			continue
		}
		if _, found := l[service]; !found && compiled.Services[service].Admission != plan.Removed {
			return fmt.Errorf("launch fields of service %q are missing", compiled.Services[service].Name)
		}
	}
	return nil
}

// WriteLaunches atomically replaces the stored launches by an encoding that DecodeLaunches has accepted.
func (d *Directory) WriteLaunches(encoded []byte) error { return d.replaceFile(LaunchFile, encoded) }
