package consensus

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/lumenpb"
)

const (
	witnessStateName = "state"
	// maxWitnessReplyDelay is how long a reply waits for the disk before it says that the request is pending.
	maxWitnessReplyDelay = 100 * time.Millisecond
)

// WitnessConfig describes the witness that an agent hosts.
type WitnessConfig struct {
	ListenConfig
	Logger *slog.Logger
}

// InitializeWitness creates the state of a new cluster's witness, with InitialIncarnation.
func InitializeWitness(directory string) error {
	server := witnessServer{fileSystem: vfs.Default, directory: directory}
	if _, err := vfs.Default.Stat(server.getStatePath()); err == nil {
		return fmt.Errorf("initialize witness %s: %w", directory, fs.ErrExist)
	}
	return server.saveState(WitnessState{Incarnation: InitialIncarnation})
}

// RunWitness answers ledger nodes until ctx ends, and then returns nil, or until a write fails. A
// witness whose state is missing or damaged takes a new incarnation, which counts in no quorum until
// a leader has committed it.
func RunWitness(ctx context.Context, config WitnessConfig) error {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	server := &witnessServer{
		fileSystem: config.getFileSystem(), directory: config.Directory, hasRequest: make(chan struct{}, 1), written: make(chan struct{}),
	}
	if err := server.loadState(logger); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.writeStates(ctx) })
	group.Go(func() error { return config.serveLedgerNodes(ctx, logger, &lumenpb.WitnessService_ServiceDesc, server) })
	return group.Wait()
}

type witnessServer struct {
	lumenpb.UnimplementedWitnessServiceServer
	fileSystem vfs.FS
	directory  string
	hasRequest chan struct{}

	mutex   sync.Mutex
	core    *WitnessCore
	written chan struct{} // closed at the end of the next write
}

func (s *witnessServer) getStatePath() string {
	return s.fileSystem.PathJoin(s.directory, witnessStateName)
}

// loadState also syncs the state, because the previous process may have ended before its sync.
func (s *witnessServer) loadState(logger *slog.Logger) error {
	state, err := s.readState(logger)
	if err != nil {
		return err
	}
	s.core = NewWitnessCore(state)
	return s.saveState(state)
}

func (s *witnessServer) readState(logger *slog.Logger) (state WitnessState, err error) {
	encoded, err := storage.ReadChecksummedFile(s.fileSystem, s.getStatePath())
	if err == nil {
		err = json.Unmarshal(encoded, &state)
	}
	if !storage.IsDamage(err) {
		return state, err
	}
	// 52 bits stay exact in any JSON reader of the status.
	incarnation := InitialIncarnation + 1 + rand.N[Incarnation](1<<52)
	logger.Warn("witness state is lost; waiting for a leader to commit a new incarnation", "error", err, "incarnation", incarnation)
	if !errors.Is(err, fs.ErrNotExist) {
		if err := s.fileSystem.Rename(s.getStatePath(), fmt.Sprintf("%s.damaged-%d", s.getStatePath(), incarnation)); err != nil {
			return state, err
		}
	}
	return WitnessState{Incarnation: incarnation}, nil
}

func (s *witnessServer) saveState(state WitnessState) error {
	err := storage.CreateDirectory(s.fileSystem, s.directory)
	if err == nil {
		err = storage.WriteChecksummedFile(s.fileSystem, s.getStatePath(), mustSucceed(json.Marshal(state)))
	}
	if err != nil {
		return fmt.Errorf("save witness state in %s: %w", s.directory, err)
	}
	return nil
}

// writeStates syncs each new state, outside the mutex, until ctx ends or a write fails.
func (s *witnessServer) writeStates(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.hasRequest:
		}
		s.mutex.Lock()
		state, isDue := s.core.BeginWrite(clock.Now())
		s.mutex.Unlock()
		if !isDue {
			continue
		}
		if err := s.saveState(state); err != nil {
			return err
		}
		s.mutex.Lock()
		s.core.FinishWrite(clock.Now())
		close(s.written)
		s.written = make(chan struct{})
		s.mutex.Unlock()
	}
}

// Attest implements lumenpb.WitnessServiceServer.
func (s *witnessServer) Attest(_ context.Context, encoded *lumenpb.WitnessRequest) (*lumenpb.WitnessReply, error) {
	request, timeout := decodeWitnessRequest(encoded), time.After(maxWitnessReplyDelay)
	for {
		s.mutex.Lock()
		reply, written := s.core.AnswerRequest(clock.Now(), request), s.written
		s.mutex.Unlock()
		trySend(s.hasRequest, struct{}{})
		if reply.IsPending {
			select {
			case <-written:
				continue
			case <-timeout:
			}
		}
		return encodeWitnessReply(reply), nil
	}
}
