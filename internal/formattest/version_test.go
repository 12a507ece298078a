package formattest

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport"
)

const laterVersion = 99

// fileEdit turns the file at path into that of a later build.
type fileEdit func(t *testing.T, path string)

func editContent(edit func([]byte) []byte) fileEdit {
	return func(t *testing.T, path string) { requireNoError(t, os.WriteFile(path, edit(readFile(t, path)), 0o600)) }
}

// encodeLaterVersion returns a message of the given type with only its version.
func encodeLaterVersion(message proto.Message) []byte {
	fields := message.ProtoReflect()
	fields.Set(fields.Descriptor().Fields().ByName("format_version"), protoreflect.ValueOfUint32(laterVersion))
	encoded, _ := proto.Marshal(message)
	return encoded
}

func editLog(edit func(*pebble.DB) error) fileEdit {
	return func(t *testing.T, path string) {
		database, err := pebble.Open(path, &pebble.Options{})
		requireNoError(t, err)
		requireNoError(t, errors.Join(edit(database), database.Close()))
	}
}

func replaceLastEntry(database *pebble.DB) error {
	iterator, err := database.NewIter(&pebble.IterOptions{UpperBound: []byte("f")})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var entry raftpb.Entry
	iterator.Last()
	err = proto.Unmarshal(iterator.Value(), &entry)
	entry.Data = encodeLaterVersion(&lumenpb.LedgerBatch{})
	encoded, _ := proto.Marshal(&entry)
	return errors.Join(err, database.Set(iterator.Key(), encoded, pebble.Sync))
}

func TestFileOfLaterBuildIsRefusedAndKept(t *testing.T) {
	testsupport.SkipIfShort(t)
	document := fmt.Appendf(nil, `{"nodes": "changed", "members": 1, "phase": "changed", "version": %d}`, laterVersion)
	replaceBy := func(content []byte) fileEdit { return editContent(func([]byte) []byte { return content }) }
	raiseHeader := editContent(func(content []byte) []byte {
		binary.BigEndian.PutUint32(content[4:], laterVersion)
		binary.BigEndian.PutUint32(content, crc32.Checksum(content[4:], crc32.MakeTable(crc32.Castagnoli)))
		return content
	})
	for name, test := range map[string]struct {
		host, pattern string
		edit          fileEdit
		keepsRunning  bool
	}{
		"cluster":          {host: machineDirectory, pattern: datadir.ClusterFile, edit: replaceBy(document)},
		"members":          {host: machineDirectory, pattern: datadir.MembersFile, edit: replaceBy(document)},
		"revocations":      {host: nodeDirectory, pattern: datadir.RevocationsFile, edit: replaceBy(document)},
		"launches":         {host: nodeDirectory, pattern: datadir.LaunchFile, edit: replaceBy(zstd.EncodeTo(nil, document))},
		"applied plan":     {host: machineDirectory, pattern: datadir.AppliedPlanFile, edit: replaceBy(encodeLaterVersion(&lumenpb.PlanBundle{}))},
		"witness endpoint": {host: machineDirectory, pattern: datadir.WitnessFile, edit: replaceBy(document)},
		"witness state":    {host: machineDirectory, pattern: "witness/state", edit: raiseHeader, keepsRunning: true},
		"plan": {host: machineDirectory, pattern: datadir.AppliedPlanFile, edit: editContent(func(content []byte) []byte {
			content[bytes.Index(content, []byte(planMagic))+len(planMagic)] = laterVersion
			return content
		})},
		"instance state": {
			host: machineDirectory, pattern: "instances/state/*.record", edit: replaceBy(fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(document), document)),
		},
		"snapshot file": {host: nodeDirectory, pattern: "raft/store/snapshot-*", edit: raiseHeader},
		"watermark":     {host: nodeDirectory, pattern: "raft/store/watermark", edit: raiseHeader},
		"snapshot": {host: nodeDirectory, pattern: "raft/store/snapshot-*", edit: func(t *testing.T, path string) {
			requireNoError(t, storage.WriteChecksummedFile(vfs.Default, path, encodeLaterVersion(&lumenpb.LedgerSnapshot{})))
		}},
		"log": {host: nodeDirectory, pattern: "raft/store/log", edit: editLog(func(database *pebble.DB) error {
			return database.Set([]byte("V"), fmt.Append(nil, laterVersion), pebble.Sync)
		})},
		"entry": {host: nodeDirectory, pattern: "raft/store/log", edit: editLog(replaceLastEntry)},
		"Pebble": {host: nodeDirectory, pattern: "raft/store/log", edit: func(t *testing.T, path string) {
			inputtest.WriteFile(t, path, fmt.Sprintf("marker.format-version.999999.%03d", laterVersion), "")
		}},
		"timeline": {host: nodeDirectory, pattern: "recording/timeline.gob.gz", keepsRunning: true, edit: func(t *testing.T, path string) {
			var encoded bytes.Buffer
			compressor, _ := gzip.NewWriterLevel(&encoded, gzip.NoCompression)
			requireNoError(t, errors.Join(gob.NewEncoder(compressor).Encode(struct{ Version int }{laterVersion}), compressor.Close()))
			replaceBy(encoded.Bytes())(t, path)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := copyCluster(t, currentFixture)
			path, refusal := findFile(t, c.root, test.host, test.pattern), fmt.Sprint("format version is ", laterVersion)
			test.edit(t, path)
			expected, _ := os.ReadFile(path) // nil for the log's directory
			if test.keepsRunning {
				stopHost := c.startHosts(test.host)
				testsupport.WaitUntil(t, timeout, func() bool { return bytes.Contains(readFile(t, c.logPath), []byte(refusal)) })
				stopHost()
			} else {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				inputtest.CheckErrors(t, c.runHost(ctx, test.host), refusal)
			}
			movedAside, _ := filepath.Glob(filepath.Join(c.root, test.host, "*", "*damaged*"))
			if actual, _ := os.ReadFile(path); !bytes.Equal(actual, expected) || len(movedAside) > 0 {
				t.Errorf("%s was changed, or moved to %v", path, movedAside)
			}
		})
	}
}
