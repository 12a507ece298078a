package consensus

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

const (
	// frameBytes is well below gRPC's limit for one message.
	frameBytes = 512 << 10
	// MaxSnapshotBytes bounds a snapshot that a node accepts. A full region's is tens of megabytes.
	MaxSnapshotBytes = 2 << 30
	maxMessageBytes  = MaxEntryBytes + maxBatchBytes
)

func writeMessage(message Message, sendFrame func(*lumenpb.RaftFrame) error) error {
	encoded, err := proto.Marshal(message.Raft)
	if err != nil {
		return err
	}
	header := &lumenpb.RaftHeader{
		MessageBytes: uint64(len(encoded)), SnapshotBytes: uint64(len(message.SnapshotBody)),
		Cluster: uint64(message.Cluster), ReadableVersion: message.ReadableVersion, SenderEndpoint: string(message.SenderEndpoint.AppendTo(nil)),
		Nonce: message.Nonce, Match: encodePosition(message.Match), Round: int64(message.Round),
		LacksMatch: message.LacksMatch, HasEmptyLog: message.HasEmptyLog, Notice: uint32(message.Notice),
		StampNonce: message.Stamp.Nonce, StampTime: int64(message.Stamp.Time),
		Reach: uint32(message.Health.Reach), SyncDurationNs: int64(message.Health.SyncDuration),
	}
	for _, part := range [][]byte{encoded, message.SnapshotBody} {
		for chunk := range slices.Chunk(part, frameBytes) {
			if err := sendFrame(&lumenpb.RaftFrame{Header: header, Data: chunk}); err != nil {
				return err
			}
			header = nil
		}
	}
	return nil
}

func readMessage(receiveFrame func() (*lumenpb.RaftFrame, error)) (Message, error) {
	frame, err := receiveFrame()
	if err != nil {
		return Message{}, err
	}
	header, data := frame.GetHeader(), frame.GetData()
	messageBytes, snapshotBytes := header.GetMessageBytes(), header.GetSnapshotBytes()
	if messageBytes > maxMessageBytes || snapshotBytes > MaxSnapshotBytes {
		return Message{}, fmt.Errorf("message_bytes %d or snapshot_bytes %d exceeds its limit of %d or %d",
			messageBytes, snapshotBytes, maxMessageBytes, MaxSnapshotBytes)
	}
	for totalBytes := int(messageBytes + snapshotBytes); len(data) < totalBytes; {
		if frame, err = receiveFrame(); err != nil {
			return Message{}, err
		}
		data = append(slices.Grow(data, totalBytes-len(data)), frame.GetData()...)
	}
	senderEndpoint, _ := netip.ParseAddrPort(header.GetSenderEndpoint()) // a sender with an empty log has none
	message := Message{
		Raft: new(raftpb.Message), SnapshotBody: data[messageBytes:],
		Cluster: ClusterID(header.GetCluster()), ReadableVersion: header.GetReadableVersion(), SenderEndpoint: senderEndpoint,
		Nonce: header.GetNonce(), Match: decodePosition(header.GetMatch()), Round: clock.Instant(header.GetRound()),
		LacksMatch: header.GetLacksMatch(), HasEmptyLog: header.GetHasEmptyLog(), Notice: Notice(header.GetNotice()),
		Stamp:  Stamp{header.GetStampNonce(), clock.Instant(header.GetStampTime())},
		Health: Health{int(header.GetReach()), time.Duration(header.GetSyncDurationNs())},
	}
	return message, proto.Unmarshal(data[:messageBytes], message.Raft)
}

func encodePosition(position Position) *lumenpb.LogPosition {
	return &lumenpb.LogPosition{Term: uint64(position.Term), Index: uint64(position.Index)}
}

func decodePosition(position *lumenpb.LogPosition) Position {
	return Position{region.Term(position.GetTerm()), region.LedgerIndex(position.GetIndex())}
}

func encodeWitnessRequest(request WitnessRequest) *lumenpb.WitnessRequest {
	return &lumenpb.WitnessRequest{
		Cluster: uint64(request.Cluster), Term: uint64(request.Term), Position: encodePosition(request.Position), Nonce: request.Nonce,
	}
}

func decodeWitnessRequest(request *lumenpb.WitnessRequest) WitnessRequest {
	return WitnessRequest{
		Cluster: ClusterID(request.GetCluster()), Term: region.Term(request.GetTerm()),
		Position: decodePosition(request.GetPosition()), Nonce: request.GetNonce(),
	}
}

func encodeWitnessReply(reply WitnessReply) *lumenpb.WitnessReply {
	return &lumenpb.WitnessReply{
		Accepted: reply.IsAccepted, Pending: reply.IsPending, SyncDurationNs: int64(reply.SyncDuration),
		Incarnation: uint64(reply.State.Incarnation),
		Cluster:     uint64(reply.State.Cluster), Term: uint64(reply.State.Term), Position: encodePosition(reply.State.Position),
	}
}

func decodeWitnessReply(request WitnessRequest, reply *lumenpb.WitnessReply) WitnessReply {
	return WitnessReply{request, reply.GetAccepted(), reply.GetPending(), WitnessState{
		Incarnation: Incarnation(reply.GetIncarnation()), Cluster: ClusterID(reply.GetCluster()),
		Term: region.Term(reply.GetTerm()), Position: decodePosition(reply.GetPosition()),
	}, time.Duration(reply.GetSyncDurationNs())}
}
