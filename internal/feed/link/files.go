package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// fileChunkBytes is well below the gRPC message limit.
	fileChunkBytes = 256 << 10
	// fileChunkTimeout bounds the wait for one chunk, so that a silent upstream is passed over.
	fileChunkTimeout = 3 * time.Second
)

// FileSource returns the file that a request names. ctx is that of the gRPC call.
type FileSource func(ctx context.Context, request *lumenpb.FetchRequest) ([]byte, error)

type fileServer struct {
	lumenpb.UnimplementedFilesServer
	getFile   FileSource
	transfers *semaphore.Weighted
}

// RegisterFiles makes server answer fetches. maxTransfers bounds the buffers, of up to 1 MiB each.
func RegisterFiles(server *grpc.Server, getFile FileSource, maxTransfers int64) {
	lumenpb.RegisterFilesServer(server, &fileServer{getFile: getFile, transfers: semaphore.NewWeighted(maxTransfers)})
}

func (s *fileServer) Fetch(request *lumenpb.FetchRequest, stream lumenpb.Files_FetchServer) error {
	data, err := s.getFile(stream.Context(), request)
	if err == nil {
		err = s.transfers.Acquire(stream.Context(), 1)
	}
	if err != nil {
		return err
	}
	defer s.transfers.Release(1)
	for chunk := range slices.Chunk(data, fileChunkBytes) {
		if err := stream.Send(&lumenpb.FileChunk{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// FetchFile gets one file over a connection of its own, so that no heartbeat queues behind it.
func FetchFile(ctx context.Context, upstream Upstream, request *lumenpb.FetchRequest) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(fileChunkTimeout, cancel)
	defer watchdog.Stop()

	connection, err := transport.NewGRPCClient(upstream.Endpoint, upstream.Config)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	stream, err := lumenpb.NewFilesClient(connection).Fetch(ctx, request)
	if err != nil {
		return nil, err
	}
	var chunks [][]byte
	for byteCount := 0; byteCount <= plan.MaxBundleBytes; {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return slices.Concat(chunks...), nil
		} else if err != nil {
			return nil, err
		}
		watchdog.Reset(fileChunkTimeout)
		chunks, byteCount = append(chunks, chunk.Data), byteCount+max(len(chunk.Data), fileChunkBytes)
	}
	return nil, fmt.Errorf("the file from %s exceeds %d bytes", upstream.Name, plan.MaxBundleBytes)
}
