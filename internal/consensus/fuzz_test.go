package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/lumenpb"
)

func FuzzMessage(f *testing.F) {
	encodeStream := func(t testing.TB, message Message) []byte {
		var stream bytes.Buffer
		if err := writeMessage(message, func(frame *lumenpb.RaftFrame) error {
			_, err := protodelim.MarshalTo(&stream, frame)
			return err
		}); err != nil {
			t.Fatal(err)
		}
		return stream.Bytes()
	}
	decodeStream := func(stream []byte) (Message, error) {
		reader := bytes.NewReader(stream)
		return readMessage(func() (*lumenpb.RaftFrame, error) {
			frame := &lumenpb.RaftFrame{}
			return frame, protodelim.UnmarshalFrom(reader, frame)
		})
	}
	f.Add(encodeStream(f, Message{
		Raft: &raftpb.Message{From: new(uint64(2))}, SnapshotBody: []byte("state"), Cluster: 1, SenderEndpoint: netip.MustParseAddrPort("127.0.0.1:7400"), Nonce: 5,
	}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		message, err := decodeStream(stream)
		if err != nil || proto.Size(message.Raft) == 0 {
			return
		}
		expected := encodeStream(t, message)
		if actual, err := decodeStream(expected); err != nil || !bytes.Equal(encodeStream(t, actual), expected) {
			t.Fatalf("the message re-encodes as %+v, %v; expected %+v", actual, err, message)
		}
	})
}

func FuzzConfiguration(f *testing.F) {
	f.Add([]byte(`{"cluster":1,"members":[{"id":1,"name":"a","endpoint":"127.0.0.1:1","learner":true}],"highest_node_id":1,"witnesses":[{"machine":2,"incarnation":1}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if expected, err := decodeConfiguration(encoded); err == nil {
			actual, err := decodeConfiguration(expected.describeSnapshot(Position{}).GetData())
			if err != nil || !bytes.Equal(actual.encode(), expected.encode()) {
				t.Fatalf("a snapshot holds the configuration %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}

// A witness starts from any file, and then keeps its state across a restart.
func FuzzWitnessState(f *testing.F) {
	seed := mustSucceed(json.Marshal(WitnessState{Incarnation: 1, Cluster: 1, Term: 3, Position: Position{2, 9}}))
	f.Add(seed, true)
	f.Add(seed, false)
	f.Fuzz(func(t *testing.T, content []byte, hasChecksum bool) {
		memory, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
		var err error
		if hasChecksum {
			err = storage.WriteChecksummedFile(memory, "/"+witnessStateName, content)
		} else {
			_, err = mustSucceed(memory.Create("/"+witnessStateName, vfs.WriteCategoryUnspecified)).Write(slices.Clone(content))
		}
		first, second := &witnessServer{fileSystem: memory, directory: "/"}, &witnessServer{fileSystem: memory, directory: "/"}
		err = errors.Join(err, first.loadState(logger), second.loadState(logger))
		if err != nil || first.core.synced != second.core.synced {
			t.Fatalf("the restarted witness has %+v, %v; expected %+v", second.core.synced, err, first.core.synced)
		}
		if !hasChecksum && first.core.synced.Incarnation <= InitialIncarnation {
			t.Fatalf("state = %+v after damage, expected a new incarnation", first.core.synced)
		}
	})
}
