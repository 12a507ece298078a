package protocol

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
)

// SharedDelta is a delta that many updates carry. The first of them to be sent encodes it for all.
type SharedDelta struct {
	readyset.Delta
	// IsPacked selects the smaller encoding, which is worth its CPU time only for a relay.
	IsPacked bool

	once    sync.Once
	encoded []byte
}

// encodeField returns the tag and value of FeedUpdate.delta or packed_delta. It is safe for concurrent use.
func (d *SharedDelta) encodeField() []byte {
	d.once.Do(func() {
		var message lumenpb.FeedUpdate
		if d.IsPacked {
			message.PackedDelta = packDelta(&d.Delta)
		} else {
			message.Delta = encodeDelta(&d.Delta)
		}
		d.encoded, _ = proto.Marshal(&message) // fails only for strings, and a delta has none
	})
	return d.encoded
}
