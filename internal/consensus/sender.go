package consensus

import (
	"context"
	"net/netip"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

const (
	// idleConnectionTimeout ends the reconnection attempts to a member that was removed.
	idleConnectionTimeout = time.Minute
	// A reply after witnessCallTimeout is useless, since the leader has stepped down by then.
	witnessCallTimeout = wideQuorumTimeoutTicks * HeartbeatInterval
)

// trafficClass selects one of the connections to a peer, so that no heartbeat waits behind bulk data.
type trafficClass int

const (
	controlTraffic trafficClass = iota
	appendTraffic
	snapshotTraffic
)

// sendQueueLengths bounds the messages that wait for a slow peer. Raft repeats what is dropped.
var sendQueueLengths = [...]int{controlTraffic: 256, appendTraffic: 4 * maxInflightMessages, snapshotTraffic: 1}

func classifyMessage(message Message) trafficClass {
	switch message.Raft.GetType() {
	case raftpb.MsgApp:
		return appendTraffic
	case raftpb.MsgSnap:
		return snapshotTraffic
	default:
		return controlTraffic
	}
}

type route struct {
	peer     region.NodeID
	endpoint netip.AddrPort
	class    trafficClass
}

// witnessQueue holds the next request for one endpoint of a witness.
type witnessQueue struct {
	endpoint   netip.AddrPort
	requests   chan WitnessRequest
	stopSender context.CancelFunc
}

// senders holds a queue for each route. Each has its own goroutine and connection.
type senders struct {
	node          *Node
	raftQueues    map[route]chan Message
	witnessQueues map[region.MachineID]witnessQueue
}

func newSenders(node *Node) *senders {
	return &senders{node: node, raftQueues: map[route]chan Message{}, witnessQueues: map[region.MachineID]witnessQueue{}}
}

// send never blocks.
func (s *senders) send(ctx context.Context, output Output) {
	for _, message := range output.Messages {
		key := route{message.GetRecipient(), message.Endpoint, classifyMessage(message)}
		queue := s.raftQueues[key]
		if queue == nil {
			queue = make(chan Message, sendQueueLengths[key.class])
			s.raftQueues[key] = queue
			s.startSender(key.endpoint, pki.ExpectNode(key.peer), key.class, func(connection *grpc.ClientConn) {
				for ctx.Err() == nil {
					err := streamMessages(ctx, lumenpb.NewRaftServiceClient(connection), queue)
					s.node.config.Logger.Debug("raft stream ended", "peer", key.peer, "error", err)
				}
			})
		}
		trySend(queue, message)
	}
	for _, request := range output.WitnessRequests {
		s.sendWitnessRequest(ctx, request)
	}
}

// sendWitnessRequest keeps one call in flight to each witness, and only the newest request waiting.
func (s *senders) sendWitnessRequest(ctx context.Context, request WitnessRequest) {
	queue, found := s.witnessQueues[request.Machine]
	if !found || queue.endpoint != request.Endpoint {
		if found {
			queue.stopSender()
		}
		queue = s.startWitnessSender(ctx, request.Machine, request.Endpoint)
		s.witnessQueues[request.Machine] = queue
	}
	select {
	case <-queue.requests:
	default:
	}
	queue.requests <- request
}

func (s *senders) startWitnessSender(ctx context.Context, machine region.MachineID, endpoint netip.AddrPort) witnessQueue {
	ctx, cancel := context.WithCancel(ctx)
	requests := make(chan WitnessRequest, 1)
	s.startSender(endpoint, pki.ExpectMachine(machine), controlTraffic, func(connection *grpc.ClientConn) {
		for {
			select {
			case <-ctx.Done():
				return
			case next := <-requests:
				s.callWitness(ctx, lumenpb.NewWitnessServiceClient(connection), next)
			}
		}
	})
	return witnessQueue{endpoint, requests, cancel}
}

func (s *senders) callWitness(ctx context.Context, client lumenpb.WitnessServiceClient, request WitnessRequest) {
	ctx, cancel := context.WithTimeout(ctx, witnessCallTimeout)
	defer cancel()
	reply, err := client.Attest(ctx, encodeWitnessRequest(request))
	if err != nil {
		s.node.config.Logger.Debug("witness call failed", "endpoint", request.Endpoint, "error", err)
		return
	}
	s.node.submitInput(ctx, func() { s.node.core.StepWitnessReply(clock.Now(), decodeWitnessReply(request, reply)) })
}

func (s *senders) startSender(endpoint netip.AddrPort, checkPeer pki.PeerCheck, class trafficClass, run func(*grpc.ClientConn)) {
	config := s.node.config
	s.node.workers.Go(func() {
		link := transport.Config{Credentials: config.Credentials, CheckPeer: checkPeer, Network: config.Network, HasPriority: class != snapshotTraffic}
		connection := mustSucceed(transport.NewGRPCClient(endpoint, link, grpc.WithIdleTimeout(idleConnectionTimeout)))
		defer connection.Close()
		run(connection)
	})
}

// streamMessages opens a stream at the first message, and returns at the first that it cannot send.
func streamMessages(ctx context.Context, client lumenpb.RaftServiceClient, queue <-chan Message) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stream lumenpb.RaftService_DeliverClient
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message := <-queue:
			// A stream that broke while idle is replaced first: losing a vote would cost an election timeout.
			if stream == nil || stream.Context().Err() != nil {
				if stream, err = client.Deliver(ctx); err != nil {
					return err
				}
				go stream.RecvMsg(new(lumenpb.RaftStreamEnd)) //nolint:errcheck // it ends the stream's context
			}
			err = writeMessage(message, stream.Send)
		}
	}
	return err
}
