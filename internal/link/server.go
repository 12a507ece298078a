package link

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen/internal/clock"
	"lumen/internal/feed"
	"lumen/internal/lumenpb"
	"lumen/internal/plan"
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

// Server implements lumenpb.FeedServer. It calls Receiver under Mutex, and then raises NeedsFlush.
type Server struct {
	lumenpb.UnimplementedFeedServer
	Plan       *plan.Plan
	Receiver   Receiver
	Mutex      sync.Locker
	NeedsFlush Signal
}

// GetCallingMachine returns the machine whose agent made a gRPC call.
func GetCallingMachine(ctx context.Context, machineCount int) (region.MachineID, error) {
	identity, err := transport.GetPeerIdentity(ctx)
	if err != nil {
		return 0, err
	}
	machine, isAgent := identity.MachineID()
	if !isAgent || int(machine) >= machineCount {
		return 0, status.Errorf(codes.PermissionDenied, "%s is not an agent of the plan's %d machines", identity, machineCount)
	}
	return machine, nil
}

// Subscribe serves one stream.
func (s *Server) Subscribe(stream lumenpb.Feed_SubscribeServer) error {
	machine, err := GetCallingMachine(stream.Context(), len(s.Plan.Machines))
	if err != nil {
		return err
	}
	outgoing := newMailbox[*protocol.Update]()
	subscriber := feed.NewSubscriber(machine, func(update *protocol.Update) {
		outgoing.put(update, func(_, newer *protocol.Update) *protocol.Update { return newer })
	})
	defer func() {
		s.Mutex.Lock()
		defer s.Mutex.Unlock()
		s.Receiver.Publisher().Unsubscribe(subscriber)
	}()

	// A failed Send ends the stream, and with it Recv.
	go func() {
		_ = outgoing.forward(stream.Context(), func(update *protocol.Update) error { return stream.Send(update.Encode()) })
	}()
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		request, err := protocol.DecodeRequest(message, s.Plan)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		s.Mutex.Lock()
		err = s.Receiver.ReceiveRequest(clock.Now(), subscriber, request)
		s.Mutex.Unlock()
		s.NeedsFlush.Raise()
		if errors.Is(err, feed.ErrOverloaded) {
			return status.Error(codes.ResourceExhausted, err.Error())
		} else if err != nil {
			return status.Error(codes.PermissionDenied, err.Error())
		}
	}
}
