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
	once    sync.Once
	encoded []byte
}

// encodeField returns the tag and value of FeedUpdate.delta. It is safe for concurrent use.
func (d *SharedDelta) encodeField() []byte {
	d.once.Do(func() {
		d.encoded, _ = proto.Marshal(&lumenpb.FeedUpdate{Delta: encodeDelta(&d.Delta)}) // fails only for strings, and a delta has none
	})
	return d.encoded
}
