package plan

import (
	"crypto/sha256"
	"encoding/hex"
)

// Digest names one encoded plan.
type Digest [sha256.Size]byte

// ComputeDigest returns the SHA-256 of encoded. Pass the stored bytes: another build may encode the
// same plan differently.
func ComputeDigest(encoded []byte) Digest { return sha256.Sum256(encoded) }

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }
