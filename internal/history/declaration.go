package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Declaration is the Detail of a PlanActivated event. Its lists extend those of the previous version, and
// so also hold what has been removed. Service.Instances is indexed by ordinal: the Index of an event,
// which no plan change alters.
type Declaration struct {
	Domains                  []manifest.Domain
	Machines                 []manifest.Machine
	Services                 []manifest.Service // without Launch
	OrchestratorDependencies []manifest.Dependency
	// Ordinals lists the declared instances of each service, by the indexes that discovery shows.
	Ordinals [][]region.InstanceIndex
	Moves    []Move
	// Identities is indexed like Service.Instances. It is nil for a plan without UIDs.
	Identities [][]Identity
}

// Identity says which instance an ordinal stands for. The ordinals of its successive placements share a UID.
type Identity struct {
	UID   region.InstanceUID
	HasID bool // the manifest gives it an id
}

// ReclaimedInstance stands for a removed instance that the plan has forgotten. An earlier version has its placement.
var ReclaimedInstance = manifest.Instance{Machine: ^region.MachineID(0)}

// Move says that the instance with the ordinal Destination stands in for that with Origin.
type Move struct {
	Service             region.ServiceID
	Origin, Destination region.InstanceIndex
}

// Encode returns the declaration as compressed gob.
func (d *Declaration) Encode() (string, error) {
	var encoded strings.Builder
	compressor, err := zstd.NewWriter(&encoded, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<16))
	if err != nil {
		return "", err
	}
	err = errors.Join(gob.NewEncoder(compressor).Encode(d), compressor.Close())
	return encoded.String(), err
}

// maxDeclarationBytes bounds a decompressed declaration. An instance takes under 12 bytes of it.
const maxDeclarationBytes = 512 << 20

// DecodeDeclaration reverses Declaration.Encode. It checks no ID.
func DecodeDeclaration(encoded string) (*Declaration, error) {
	decompressor, err := zstd.NewReader(strings.NewReader(encoded), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	declaration := &Declaration{}
	if err := gob.NewDecoder(io.LimitReader(decompressor, maxDeclarationBytes)).Decode(declaration); err != nil {
		return nil, fmt.Errorf("%w: decode a plan version: %w", ErrCorrupt, err)
	}
	return declaration, nil
}
