// Package instancedir gives each instance of a machine the data directory that has its UID.
//
// Invariant: a process is launched only in a directory whose identity file has its UID, and that file is durable before the directory
// can hold data. An instance with data gets no empty directory beside data of its service that no declared UID owns, unless a stored
// decision says that this is not its own. No directory is renamed or deleted.
package instancedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"regexp"
	"strconv"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	identityFile    = "identity"
	identityVersion = 1
	// DataDirectory is the subdirectory that the instance gets.
	DataDirectory = "data"
	// maxFormerUIDs bounds Identity.FormerUIDs, above the number of plan versions that a rollback can restore.
	maxFormerUIDs = 16
)

// Identity says whose data a directory has.
type Identity struct {
	Cluster           string             `json:"cluster"` // the fingerprint, since each cluster begins with the same UIDs
	Service           string             `json:"service"` // in lower case
	UID               region.InstanceUID `json:"uid"`
	ReplacementNumber int                `json:"replacement_number,omitempty"`
	// Machine, Port and ID are those of the last launch. They matter only to an instance with another UID.
	Machine string `json:"machine"`
	Port    uint16 `json:"port"`
	ID      string `json:"id,omitempty"`
	// IsSuperseded says that another directory has been created for Port since that launch.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// Retirement is that of the instance's row, and outlasts it.
	Retirement Retirement `json:"retirement,omitzero"`
	// FormerUIDs have had the directory before, newest last.
	FormerUIDs []region.InstanceUID `json:"former_uids,omitempty"`
}

// Retirement says that an operator has ended an instance, so that its data is not that of a later one.
type Retirement struct {
	IsRetired bool `json:"is_retired"`
	// Epoch is that of a plan which says so. lumen recover may lose that plan.
	Epoch region.Epoch `json:"epoch"`
}

type storedIdentity struct {
	Version  int             `json:"version"`
	Checksum uint32          `json:"checksum"`
	Identity json.RawMessage `json:"identity"`
}

func (i *Identity) encode() []byte {
	content, _ := json.Marshal(i)                                                                     // plain data
	encoded, _ := json.Marshal(storedIdentity{identityVersion, crc32.ChecksumIEEE(content), content}) // likewise
	return append(encoded, '\n')
}

// ReadIdentity returns nil for a directory whose file is absent or damaged.
func ReadIdentity(directory string) (*Identity, error) {
	path := directory + "/" + identityFile // not cleaned, since it may lead through a link to its parent
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	identity, err := decodeIdentity(encoded)
	if errors.Is(err, diskformat.ErrVersion) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return identity, nil
}

func decodeIdentity(encoded []byte) (*Identity, error) {
	var stored storedIdentity
	if err := errors.Join(json.Unmarshal(encoded, &stored), diskformat.CheckVersion(stored.Version, identityVersion)); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(stored.Identity) != stored.Checksum {
		return nil, errors.New("checksum mismatch")
	}
	identity := &Identity{}
	if err := json.Unmarshal(stored.Identity, identity); err != nil {
		return nil, err
	}
	return identity, nil
}

// namePattern matches what follows the service in SERVICE-PORT-NUMBER, and in SERVICE-rINDEX[-NUMBER] for a replacement. A directory
// with any other name, such as a backup, is ignored.
var namePattern = regexp.MustCompile(`^-(?:(\d+)-\d+|r\d+(?:-\d+)?)$`)

// parseNameSuffix returns the port in the name of a directory.
func parseNameSuffix(suffix string) (port uint16, isReplacement, isValid bool) {
	match := namePattern.FindStringSubmatch(suffix)
	if match == nil {
		return 0, false, false
	}
	parsed, err := strconv.ParseUint(match[1], 10, 16)
	return uint16(parsed), match[1] == "", match[1] == "" || err == nil
}
