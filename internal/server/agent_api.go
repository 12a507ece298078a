package server

import (
	"context"
	"slices"

	"lumen/internal/clock"
	"lumen/internal/feed"
	"lumen/internal/link"
	"lumen/internal/lumenpb"
	"lumen/internal/pki"
	"lumen/internal/protocol"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// fileChunkBytes is well below the gRPC message limit.
const fileChunkBytes = 256 << 10

func (p *process) serveAgents(ctx context.Context) error {
	server := transport.NewGRPCServer(transport.Config{Credentials: p.directory.Credentials, CheckPeer: pki.AllowRoles(pki.RoleAgent)})
	lumenpb.RegisterFeedServer(server, &link.Server{MachineCount: len(p.plan.Machines), OpenSession: p.openSession})
	lumenpb.RegisterFilesServer(server, &fileServer{process: p})
	return p.serveEndpoint(ctx, p.self.AgentEndpoint, server.Serve, server.Stop)
}

// session implements link.Session.
type session struct {
	process    *process
	subscriber *feed.Subscriber
}

func (p *process) openSession(machine region.MachineID, send func(*protocol.Update)) link.Session {
	s := &session{process: p}
	p.withReplica(func(_ clock.Instant, replica *Replica) { s.subscriber = replica.Publisher().Subscribe(machine, send) })
	return s
}

func (s *session) Receive(request *protocol.Request) (err error) {
	s.process.withReplica(func(now clock.Instant, replica *Replica) { err = replica.Receive(now, s.subscriber, request) })
	s.process.requestFlush()
	return err
}

func (s *session) Close() {
	s.process.withReplica(func(_ clock.Instant, replica *Replica) { replica.Publisher().Unsubscribe(s.subscriber) })
}

// fileServer implements lumenpb.FilesServer. Any node may answer: the files are named by digest.
type fileServer struct {
	lumenpb.UnimplementedFilesServer
	process *process
}

func (s *fileServer) Fetch(request *lumenpb.FetchRequest, stream lumenpb.Files_FetchServer) error {
	p := s.process
	machine, err := link.GetCallingMachine(stream.Context(), len(p.plan.Machines))
	if err != nil {
		return err
	}
	data := p.encodedPlan
	if request.File == lumenpb.FetchRequest_LAUNCHES {
		if data, err = p.directory.Config.EncodeLaunches(p.launches.SelectForMachine(p.plan, machine)); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(data, fileChunkBytes) {
		if err := stream.Send(&lumenpb.FileChunk{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}
