package link

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// Receiver is the logic of an upstream: a ledger node or a relay.
type Receiver interface {
	Publisher() *feed.Publisher
	// ReceiveRequest handles a request. An error ends the stream.
	ReceiveRequest(now clock.Instant, subscriber *feed.Subscriber, request *protocol.Request) error
}

// Server serves the streams of agents and relays. It raises NeedsFlush when HandleRequests has work.
type Server struct {
	Receiver   Receiver
	NeedsFlush Signal

	inbox   inbox
	handled []arrival
}

// NewGRPCServer returns a server for agents that also serves their streams, until ctx ends.
func (s *Server) NewGRPCServer(ctx context.Context, credentials *pki.Credentials) *grpc.Server {
	return transport.NewGRPCServer(transport.Config{
		Credentials: credentials, CheckPeer: pki.AllowRoles(pki.RoleAgent),
		ServeFrames: func(connection *transport.FrameConnection, identity pki.Identity) {
			s.serveConnection(ctx, connection, identity)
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

// serveConnection reads one stream after another into the inbox, and tells the peer why it refuses one.
// It never waits for the event loop, so no backlog forms in the socket.
func (s *Server) serveConnection(ctx context.Context, connection *transport.FrameConnection, identity pki.Identity) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, connection.Close)
	endConnection := func(reason error) {
		defer cancel()
		defer time.AfterFunc(feed.IdleTimeout, cancel).Stop()
		_ = connection.EndStream(reason.Error())
	}
	outgoing := newMailbox[*protocol.Update]()
	go func() {
		defer cancel()
		_ = outgoing.forward(ctx, func(update *protocol.Update) error {
			// The leader serves a view only as the last resort, on the connection of the heartbeats. That keeps its priority.
			if !update.IsPartial {
				connection.SetPriority(update.SharedDelta == nil || !update.IsFromFollower)
			}
			return connection.Send(update.Encode())
		})
	}()
	machine, err := getMachine(identity, len(s.Receiver.Publisher().Plan().Machines))
	source := &peer{
		machine: machine,
		send:    func(update *protocol.Update) { outgoing.put(update, protocol.MergeUpdates) },
		refuse:  func(reason error) { go endConnection(reason) },
	}
	for err == nil {
		var arrived arrival
		arrived, err = readArrival(connection)
		arrived.peer = source
		s.inbox.add(arrived)
		s.NeedsFlush.Raise()
	}
	endConnection(err)
}

// readArrival returns the end of the stream with every error.
func readArrival(connection *transport.FrameConnection) (arrival, error) {
	var header lumenpb.FeedRequestHeader
	frame, err := connection.ReceiveFrame()
	if err == nil {
		err = frame.Decode(&header)
	}
	if err == nil {
		return arrival{request: frame, needsReply: header.NeedsReply}, nil
	}
	if _, keepsConnection := errors.AsType[*transport.StreamEndError](err); keepsConnection {
		err = nil
	}
	return arrival{endsStream: true}, err
}

// HandleRequests passes the newest request of each stream to Receiver, and removes the streams that
// have ended. Only the receiver's event loop may call it.
func (s *Server) HandleRequests() {
	s.handled = s.inbox.takeArrivals(s.handled)
	if len(s.handled) == 0 {
		return
	}
	now := clock.Now()
	decodeRequests(s.handled, s.Receiver.Publisher().Plan())
	for _, arrived := range s.handled {
		source := arrived.peer
		if arrived.endsStream && source.subscriber != nil {
			s.Receiver.Publisher().Unsubscribe(source.subscriber)
			source.subscriber = nil
		}
		if arrived.request != (transport.Frame{}) && !source.isRefused {
			if err := s.handleRequest(now, arrived); err != nil {
				source.isRefused = true
				source.refuse(err)
			}
		}
	}
}

func (s *Server) handleRequest(now clock.Instant, arrived arrival) error {
	if arrived.err != nil {
		return arrived.err
	}
	source := arrived.peer
	if source.subscriber == nil {
		source.subscriber = feed.NewSubscriber(source.machine, source.send)
	}
	return s.Receiver.ReceiveRequest(now, source.subscriber, arrived.decoded)
}
