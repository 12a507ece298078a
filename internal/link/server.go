package link

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen/internal/clock"
	"lumen/internal/feed"
	"lumen/internal/lumenpb"
	"lumen/internal/pki"
	"lumen/internal/protocol"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// Receiver is the logic of an upstream: a ledger node or a relay.
type Receiver interface {
	Publisher() *feed.Publisher
	// ReceiveRequest handles a request. An error ends the stream.
	ReceiveRequest(now clock.Instant, subscriber *feed.Subscriber, request *protocol.Request) error
}

// Server serves the streams of agents and relays. It calls Receiver under Mutex, and then raises NeedsFlush.
type Server struct {
	Receiver   Receiver
	Mutex      sync.Locker
	NeedsFlush Signal
}

// NewGRPCServer returns a server for agents that also serves their streams, until ctx ends.
func (s *Server) NewGRPCServer(ctx context.Context, credentials *pki.Credentials) *grpc.Server {
	return transport.NewGRPCServer(transport.Config{
		Credentials: credentials, CheckPeer: pki.AllowRoles(pki.RoleAgent),
		ServeFrames: func(connection *transport.FrameConnection, peer pki.Identity) {
			s.serveConnection(ctx, connection, peer)
		},
	})
}

// GetCallingMachine returns the machine whose agent made a gRPC call.
func GetCallingMachine(ctx context.Context, machineCount int) (region.MachineID, error) {
	identity, err := transport.GetPeerIdentity(ctx)
	if err != nil {
		return 0, err
	}
	return getMachine(identity, machineCount)
}

func getMachine(identity pki.Identity, machineCount int) (region.MachineID, error) {
	machine, isAgent := identity.MachineID()
	if !isAgent || int(machine) >= machineCount {
		return 0, status.Errorf(codes.PermissionDenied, "%s is not an agent of the plan's %d machines", identity, machineCount)
	}
	return machine, nil
}

// serveConnection serves one stream after another, and tells the peer why it refuses one.
func (s *Server) serveConnection(ctx context.Context, connection *transport.FrameConnection, peer pki.Identity) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, connection.Close)
	outgoing := newMailbox[*protocol.Update]()
	go func() {
		defer cancel()
		_ = outgoing.forward(ctx, func(update *protocol.Update) error { return connection.Send(update.Encode()) })
	}()
	machine, err := getMachine(peer, len(s.Receiver.Publisher().Plan().Machines))
	for err == nil {
		err = s.serveStream(connection, feed.NewSubscriber(machine, func(update *protocol.Update) {
			outgoing.put(update, protocol.MergeUpdates)
		}))
	}
	defer time.AfterFunc(silenceTimeout, cancel).Stop()
	_ = connection.EndStream(err.Error())
}

// serveStream returns nil if the peer ends the stream and keeps the connection.
func (s *Server) serveStream(connection *transport.FrameConnection, subscriber *feed.Subscriber) error {
	defer func() {
		s.Mutex.Lock()
		defer s.Mutex.Unlock()
		s.Receiver.Publisher().Unsubscribe(subscriber)
	}()
	for {
		var message lumenpb.FeedRequest
		if err := connection.Receive(&message); err != nil {
			if _, hasEnded := errors.AsType[*transport.StreamEndError](err); hasEnded {
				return nil
			}
			return err
		}
		request, err := protocol.DecodeRequest(&message, s.Receiver.Publisher().Plan())
		if err != nil {
			return err
		}
		s.Mutex.Lock()
		err = s.Receiver.ReceiveRequest(clock.Now(), subscriber, request)
		s.Mutex.Unlock()
		if s.NeedsFlush.Raise(); err != nil {
			return err
		}
	}
}
