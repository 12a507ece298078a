package protocol

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
)

func TestSharedDeltaArrivesLikeAnyOther(t *testing.T) {
	update := Update{TermIndex: 3, Delta: readyset.Delta{Index: 9, Positions: []uint32{1}, Changes: []uint32{300}}}
	expected := update.Encode()
	update.SharedDelta = &SharedDelta{Delta: update.Delta}
	for range 2 {
		var actual lumenpb.FeedUpdate
		if encoded, err := proto.Marshal(update.Encode()); err != nil || proto.Unmarshal(encoded, &actual) != nil || !proto.Equal(&actual, expected) {
			t.Fatalf("received %v with error %v, expected %v", &actual, err, expected)
		}
	}
}
