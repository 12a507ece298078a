package plan

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/lumenpb"
)

const bundleFormatVersion = 1

// MaxBundleBytes bounds an encoded Bundle. That of 2.1 million instances takes under 3 MB at first, and under 25 MB after many changes.
const MaxBundleBytes = 96 << 20

// Bundle is an encoded plan with encoded launch fields, so that the two are replaced together. It may
// contain secrets.
type Bundle struct {
	Revision       Revision
	Plan, Launches []byte
}

// Encode returns the bundle in its disk and wire format.
func (b Bundle) Encode() []byte {
	encoded, err := proto.Marshal(&lumenpb.PlanBundle{FormatVersion: bundleFormatVersion, Revision: b.Revision.Encode(), Plan: b.Plan, Launches: b.Launches})
	if err != nil {
		panic(fmt.Sprintf("encode the bundle of plan %s: %v", b.Revision, err))
	}
	return encoded
}

// DecodeBundle reverses Bundle.Encode. Each part carries its own checksum.
func DecodeBundle(encoded []byte) (Bundle, error) {
	var message lumenpb.PlanBundle
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return Bundle{}, fmt.Errorf("decode plan bundle: %w", err)
	}
	if err := diskformat.CheckVersion(message.FormatVersion, bundleFormatVersion); err != nil {
		return Bundle{}, fmt.Errorf("decode plan bundle: %w", err)
	}
	return Bundle{DecodeRevision(message.Revision), message.Plan, message.Launches}, nil
}
