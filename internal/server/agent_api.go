package server

import (
	"context"
	"net/netip"
	"slices"

	"lumen/internal/link"
	"lumen/internal/lumenpb"
	"lumen/internal/region"
	"lumen/internal/transport"
)

// fileChunkBytes is well below the gRPC message limit.
const fileChunkBytes = 256 << 10

func (p *process) serveAgents(ctx context.Context) error {
	server := (&link.Server{Receiver: p.replica, Mutex: &p.mutex, NeedsFlush: p.needsFlush}).NewGRPCServer(ctx, p.directory.Credentials)
	lumenpb.RegisterFilesServer(server, &fileServer{process: p})
	return transport.Serve(ctx, p.prioritizeRelays(), p.self.AgentEndpoint, p.Logger, server.Serve, server.Stop)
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

// prioritizeRelays keeps agents that lack a relay from crowding out the relays that they wait for.
func (p *process) prioritizeRelays() transport.Network {
	isCandidate := map[netip.Addr]bool{}
	for machine := range region.MachineID(len(p.plan.Machines)) {
		for _, candidate := range p.plan.GetRelayGroup(machine).Candidates {
			isCandidate[p.plan.Machines[candidate].Address] = true
		}
	}
	return transport.PriorityNetwork{Network: transport.SelectNetwork(p.Network), HasPriority: func(address netip.Addr) bool { return isCandidate[address] }}
}
