package link

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lumen/internal/lumenpb"
	"lumen/internal/protocol"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// Session is an upstream's end of one stream.
type Session interface {
	// Receive handles a request. An error ends the stream.
	Receive(request *protocol.Request) error
	Close()
}

// Server implements lumenpb.FeedServer.
type Server struct {
	lumenpb.UnimplementedFeedServer
	MachineCount int
	// OpenSession is called with the machine that the client's certificate names. send does not
	// block, and must not be called concurrently.
	OpenSession func(machine region.MachineID, send func(*protocol.Update)) Session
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
	machine, err := GetCallingMachine(stream.Context(), s.MachineCount)
	if err != nil {
		return err
	}
	outgoing := newMailbox[*protocol.Update]()
	session := s.OpenSession(machine, func(update *protocol.Update) {
		outgoing.put(update, func(_, newer *protocol.Update) *protocol.Update { return newer })
	})
	defer session.Close()

	// A failed Send ends the stream, and with it Recv.
	go func() {
		_ = outgoing.forward(stream.Context(), func(update *protocol.Update) error { return stream.Send(update.Encode()) })
	}()
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		request, err := protocol.DecodeRequest(message, s.MachineCount)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if err := session.Receive(request); err != nil {
			return status.Error(codes.PermissionDenied, err.Error())
		}
	}
}
