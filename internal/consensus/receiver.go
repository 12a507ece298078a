package consensus

import (
	"context"
	"log/slog"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// serveLedgerNodes runs a gRPC service that only ledger nodes may call, until ctx ends.
func (c ListenConfig) serveLedgerNodes(ctx context.Context, logger *slog.Logger, service *grpc.ServiceDesc, handler any) (err error) {
	if c.Listener == nil {
		c.Listener, err = transport.Listen(transport.WithPriority(ctx), c.Network, c.Endpoint, logger)
	}
	if err == nil {
		link := transport.Config{Credentials: c.Credentials, CheckPeer: pki.AllowRoles(pki.RoleLedger), HasPriority: true}
		server := transport.NewGRPCServer(link, grpc.WaitForHandlers(true))
		server.RegisterService(service, handler)
		defer server.Stop()
		defer context.AfterFunc(ctx, server.Stop)()
		err = server.Serve(c.Listener)
	}
	select {
	case <-ctx.Done():
		return nil
	default:
		return err
	}
}

func (n *Node) serveRaft(ctx context.Context) error {
	return n.config.serveLedgerNodes(ctx, n.config.Logger, &lumenpb.RaftService_ServiceDesc, raftReceiver{node: n})
}

type raftReceiver struct {
	lumenpb.UnimplementedRaftServiceServer
	node *Node
}

// Deliver passes a peer's messages to the Raft loop, and ends the stream at one in another's name.
func (r raftReceiver) Deliver(stream lumenpb.RaftService_DeliverServer) error {
	peer, err := transport.GetPeerIdentity(stream.Context())
	if err != nil {
		return err
	}
	peerID, _ := peer.NodeID()
	if err := r.node.checkPeerEpoch(peerID); err != nil {
		return err
	}
	defer trySend(r.node.inputs, func() { r.node.core.NoteDisconnection(peerID) })
	for {
		message, err := readMessage(stream.Recv)
		if err != nil {
			return err
		}
		if message.GetSender() != peerID {
			r.node.config.Logger.Warn("refusing a message in another node's name", "peer", peerID, "claimed_sender", message.GetSender())
			return status.Errorf(codes.PermissionDenied, "the message is from node %d, but the certificate names %s", message.GetSender(), peer)
		}
		r.node.submitInput(stream.Context(), func() { r.node.core.Step(clock.Now(), message) })
	}
}
