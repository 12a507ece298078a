package consensus

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

func TestFullDiskStopsNodeWithoutAcknowledging(t *testing.T) {
	t.Parallel()
	c := newSocketCluster(t, 1, 0)
	var isFull atomic.Bool
	config := c.buildConfig(1)
	config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	requireNoError(t, Initialize(config.Directory, 1, c.initial))
	node := c.startWithConfig(config)
	c.commitRecord([]byte("stored"))
	isFull.Store(true)
	node.Propose(node.getView().leader.Term, []byte("not stored"))
	<-node.finished
	if err := node.stop(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), config.Directory) {
		t.Errorf("Run = %v, expected ENOSPC and the directory", err)
	}
	if node.getView().containsRecord([]byte("not stored")) {
		t.Error("an entry was committed although its write failed")
	}
}

func TestRaftListenerChecksSenderAgainstCertificate(t *testing.T) {
	t.Parallel()
	c := newSocketCluster(t, 3, 0)
	c.initializeAndStart()
	c.requireRecords()
	for expected, credentials := range map[codes.Code]*pki.Credentials{
		codes.PermissionDenied: c.authority.IssueNode(3),
		codes.Unavailable:      c.authority.IssueMachine(2),
	} {
		link := transport.Config{Credentials: credentials, CheckPeer: pki.ExpectNode(1)}
		connection := mustSucceed(transport.NewGRPCClient(c.describeMember(1).Endpoint, link))
		defer connection.Close()
		stream, err := lumenpb.NewRaftServiceClient(connection).Deliver(t.Context())
		if err == nil {
			requireNoError(t, writeMessage(Message{Raft: newRaftMessage(raftpb.MsgHeartbeat, 2, 1, 1000), Cluster: 1}, stream.Send))
			_, err = stream.CloseAndRecv()
		}
		if status.Code(err) != expected || c.nodes[1].GetStatus().Term >= 1000 {
			t.Errorf("a message of node 2 from %s: %v, expected %s and no effect", credentials.Identity(), err, expected)
		}
	}
}
