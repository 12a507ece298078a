package plan

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/bytediff"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/lumenpb"
)

const bundleFormatVersion = 1

// MaxBundleBytes bounds an encoded Bundle. That of 2.1 million instances takes under 3 MB at first, and under 25 MB after many changes.
const MaxBundleBytes = 96 << 20

// bundlePlanField is the number of lumenpb.PlanBundle.Plan, which is written and read apart to save a copy.
const bundlePlanField protowire.Number = 3

// Bundle is an encoded plan with encoded launch fields, so that the two are replaced together. It may
// contain secrets.
type Bundle struct {
	Revision       Revision
	Plan, Launches []byte
	// Differences may stand in for Plan. Each is a bytediff from the plan before, and the last one leads to this plan.
	Differences [][]byte
}

// ReplacePlan returns the bundle with differences in place of its plan.
func (b Bundle) ReplacePlan(differences ...[]byte) Bundle {
	b.Plan, b.Differences = nil, differences
	return b
}

// ApplyDifference returns the encoded plan that a bytediff derives from the encoded plan base.
func ApplyDifference(base, difference []byte) ([]byte, error) {
	return bytediff.Apply(base, difference, MaxBundleBytes)
}

// RestorePlan reverses ReplacePlan. base is the encoded plan that the first of Differences applies to.
func (b Bundle) RestorePlan(base []byte) (_ Bundle, err error) {
	for ; len(b.Differences) > 0 && err == nil; base, b.Differences = b.Plan, b.Differences[1:] {
		b.Plan, err = ApplyDifference(base, b.Differences[0])
	}
	return b, err
}

// Encode returns the bundle in its disk and wire format.
func (b Bundle) Encode() []byte { return bytes.Join(b.EncodeParts(), nil) }

// EncodeParts returns what Encode joins. One of the parts is Plan itself.
func (b Bundle) EncodeParts() [][]byte {
	header, err := proto.Marshal(&lumenpb.PlanBundle{FormatVersion: bundleFormatVersion, Revision: b.Revision.Encode(), Launches: b.Launches, PlanDifferences: b.Differences})
	if err != nil {
		panic(fmt.Sprintf("encode the bundle of plan %s: %v", b.Revision, err))
	}
	return [][]byte{protowire.AppendVarint(protowire.AppendTag(header, bundlePlanField, protowire.BytesType), uint64(len(b.Plan))), b.Plan}
}

// DecodeBundle reverses Bundle.Encode. Each part carries its own checksum. Plan aliases encoded.
func DecodeBundle(encoded []byte) (Bundle, error) {
	var encodedPlan, header []byte
	for number, field := range splitFields(encoded) {
		if number == bundlePlanField {
			encodedPlan, _ = protowire.ConsumeBytes(field[protowire.SizeTag(number):]) // a malformed field gives no valid plan
		} else {
			header = append(header, field...)
		}
	}
	var message lumenpb.PlanBundle
	if err := proto.Unmarshal(header, &message); err != nil {
		return Bundle{}, fmt.Errorf("decode plan bundle: %w", err)
	}
	if err := diskformat.CheckVersion(message.FormatVersion, bundleFormatVersion); err != nil {
		return Bundle{}, fmt.Errorf("decode plan bundle: %w", err)
	}
	return Bundle{DecodeRevision(message.Revision), encodedPlan, message.Launches, message.PlanDifferences}, nil
}
