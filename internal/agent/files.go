package agent

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime/debug"
	"time"

	"lumen/internal/datadir"
	"lumen/internal/link"
	"lumen/internal/lumenpb"
	"lumen/internal/plan"
	"lumen/internal/transport"
)

const (
	fetchRetryInterval = time.Second
	// fetchChunkTimeout bounds the wait for one chunk, so that a silent node is passed over.
	fetchChunkTimeout = 3 * time.Second
)

// fileLoader reads the plan and the launches, and replaces a damaged copy from a ledger node.
type fileLoader struct {
	directory *datadir.Directory
	getNodes  func() ledgerNodes
	logger    *slog.Logger
}

func (l *fileLoader) loadPlan(ctx context.Context) (*plan.Plan, error) {
	// An idle agent would hold the decoder's garbage for minutes.
	defer debug.FreeOSMemory()
	compiled, _, err := l.directory.ReadPlan()
	if err != nil {
		err = l.replaceFile(ctx, lumenpb.FetchRequest_PLAN, err, l.directory.WritePlan, func(data []byte) (err error) {
			compiled, err = l.directory.DecodePlan(data)
			return err
		})
	}
	return compiled, err
}

func (l *fileLoader) loadLaunches(ctx context.Context, compiled *plan.Plan) (datadir.Launches, error) {
	launches, err := l.directory.ReadLaunches(compiled)
	if err != nil {
		err = l.replaceFile(ctx, lumenpb.FetchRequest_LAUNCHES, err, l.directory.WriteLaunches, func(data []byte) (err error) {
			launches, err = l.directory.DecodeLaunches(data, compiled)
			return err
		})
	}
	return launches, err
}

// replaceFile asks the nodes in turn until one gives a copy that decode accepts, or ctx ends.
func (l *fileLoader) replaceFile(ctx context.Context, file lumenpb.FetchRequest_File, damage error, write, decode func([]byte) error) error {
	l.logger.Warn("file damaged; fetching it from a ledger node", "error", damage)
	for round := 0; ; round++ {
		for _, node := range l.getNodes().upstreams {
			data, err := fetchFile(ctx, node, file)
			if err == nil {
				err = decode(data)
			}
			if err == nil {
				if err := write(data); err != nil {
					l.logger.Warn("fetched file not stored", "error", err)
				}
				return nil
			}
			if round == 0 {
				l.logger.Warn("fetch failed", "node", node.Name, "error", err)
			}
		}
		select {
		case <-time.After(fetchRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func fetchFile(ctx context.Context, node link.Upstream, file lumenpb.FetchRequest_File) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(fetchChunkTimeout, cancel)
	defer watchdog.Stop()

	connection, err := transport.NewGRPCClient(node.Endpoint, node.Config)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	stream, err := lumenpb.NewFilesClient(connection).Fetch(ctx, &lumenpb.FetchRequest{File: file})
	if err != nil {
		return nil, err
	}
	var data []byte
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
		watchdog.Reset(fetchChunkTimeout)
		data = append(data, chunk.Data...)
	}
}
