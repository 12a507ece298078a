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

	"github.com/cockroachdb/pebble/v2/vfs"

	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/lumenpb"
)

const witnessStateName = "state"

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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := &witnessServer{fileSystem: config.getFileSystem(), directory: config.Directory, stop: stop}
	if err := server.loadState(logger); err != nil {
		return err
	}
	err := config.serveLedgerNodes(ctx, logger, &lumenpb.WitnessService_ServiceDesc, server)
	return errors.Join(err, server.failure)
}

type witnessServer struct {
	lumenpb.UnimplementedWitnessServiceServer
	fileSystem vfs.FS
	directory  string
	stop       func()

	mutex   sync.Mutex
	state   WitnessState
	failure error
}

func (s *witnessServer) getStatePath() string {
	return s.fileSystem.PathJoin(s.directory, witnessStateName)
}

func (s *witnessServer) loadState(logger *slog.Logger) error {
	encoded, err := storage.ReadChecksummedFile(s.fileSystem, s.getStatePath())
	if err == nil {
		err = json.Unmarshal(encoded, &s.state)
	}
	if err == nil {
		return s.saveState(s.state) // the previous process may have ended before its sync
	}
	if !storage.IsDamage(err) {
		return err
	}
	// 52 bits stay exact in any JSON reader of the status.
	incarnation := InitialIncarnation + 1 + rand.N[Incarnation](1<<52)
	logger.Warn("witness state is lost; waiting for a leader to commit a new incarnation", "error", err, "incarnation", incarnation)
	if !errors.Is(err, fs.ErrNotExist) {
		if err := s.fileSystem.Rename(s.getStatePath(), fmt.Sprintf("%s.damaged-%d", s.getStatePath(), incarnation)); err != nil {
			return err
		}
	}
	return s.saveState(WitnessState{Incarnation: incarnation})
}

func (s *witnessServer) saveState(state WitnessState) error {
	err := storage.CreateDirectory(s.fileSystem, s.directory)
	if err == nil {
		err = storage.WriteChecksummedFile(s.fileSystem, s.getStatePath(), mustSucceed(json.Marshal(state)))
	}
	if err != nil {
		return fmt.Errorf("save witness state in %s: %w", s.directory, err)
	}
	s.state = state
	return nil
}

// Attest implements lumenpb.WitnessServiceServer.
func (s *witnessServer) Attest(_ context.Context, request *lumenpb.WitnessRequest) (*lumenpb.WitnessReply, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply := s.state.AnswerRequest(decodeWitnessRequest(request))
	if s.failure == nil && reply.State != s.state {
		s.failure = s.saveState(reply.State)
	}
	if s.failure != nil {
		s.stop()
		return nil, s.failure
	}
	return encodeWitnessReply(reply), nil
}
