package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/consensus/storage"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

const (
	// requestQueueLength holds the application's requests while the Raft loop is busy.
	requestQueueLength = 1024
	// inputQueueLength bounds received messages; beyond it, flow control holds their senders back.
	inputQueueLength = 64
	eventQueueLength = 64
	// maxInputsPerFlush lets one sync cover many inputs, without starving the timers.
	maxInputsPerFlush = 256
	waitLogInterval   = 5 * time.Second
)

// ListenConfig says how a ledger node or a witness is reached and where it keeps its state.
type ListenConfig struct {
	Directory string
	// Credentials also give the node's ID.
	Credentials *pki.Credentials
	// Endpoint is bound through Network, with retries, unless Listener is set.
	Endpoint netip.AddrPort
	Listener net.Listener
	// Network and FileSystem default to the host's.
	Network    transport.Network
	FileSystem vfs.FS
}

func (c ListenConfig) getFileSystem() vfs.FS {
	if c.FileSystem == nil {
		return storage.PrivateFileSystem
	}
	return c.FileSystem
}

// Config describes a ledger node.
type Config struct {
	ListenConfig
	Options
}

// Node drives a Core with a real clock, disk and network. Its methods are safe for concurrent use.
type Node struct {
	config Config
	disk   *storage.Disk
	core   *Core // used only by the Raft loop, which runs the functions in requests and inputs

	requests chan func() // from the application
	inputs   chan func() // from the network and from tasks
	events   chan Event
	workers  sync.WaitGroup
	// supersession has the error of checkPeerEpoch.
	supersession chan error

	status atomic.Pointer[Status]
	// overflowTerm is the term of a proposal that found requests full.
	overflowTerm        atomic.Uint64
	needsSnapshot       atomic.Bool
	transferTime        atomic.Int64
	successorReach      atomic.Int64
	upgradeStage        atomic.Uint32
	queuedSnapshotCount atomic.Int32
	nextWaitLog         clock.Instant
}

var _ Log = (*Node)(nil)

// Open locks and reads the node's directory; Run releases it. A node whose store is missing or
// damaged starts with an empty log, and waits for a leader to send it a snapshot.
func Open(config Config) (*Node, error) {
	id, isLedgerNode := config.Credentials.Identity().NodeID()
	if !isLedgerNode {
		return nil, fmt.Errorf("the certificate names %s, expected a ledger node", config.Credentials.Identity())
	}
	config.Options = config.applyDefaults()
	disk, state, err := storage.Open(config.getFileSystem(), config.Directory)
	if err != nil {
		return nil, err
	}
	if state.Damage != "" {
		config.Logger.Error("log store is damaged; waiting for a snapshot from a leader", "error", state.Damage)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	core, err := NewCore(CoreConfig{Options: config.Options, ID: id, Store: disk, State: state, Random: random}, clock.Now())
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	node := &Node{
		config: config, disk: disk, core: core, nextWaitLog: clock.Now().Add(waitLogInterval),
		requests: make(chan func(), requestQueueLength), inputs: make(chan func(), inputQueueLength),
		events: make(chan Event, eventQueueLength), supersession: make(chan error, 1),
	}
	node.publishStatus()
	return node, nil
}

// Run serves until ctx ends, and then returns nil, or until ErrSuperseded or a failure of the disk or the listener. It may
// be called once.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.serveRaft(ctx) })
	group.Go(func() error { return n.runLoop(ctx) })
	group.Go(func() error { return n.awaitSupersession(ctx) })
	err := group.Wait()
	n.workers.Wait()
	if closeError := n.disk.Close(); err == nil {
		err = closeError
	}
	return err
}

// Events returns the application's events. The channel is never closed. An application that is slow
// to receive delays only itself.
func (n *Node) Events() <-chan Event { return n.events }

func (n *Node) runLoop(ctx context.Context) error {
	senders := newSenders(n)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var event Event
	for {
		if event == nil {
			event = n.core.NextEvent()
		}
		n.needsSnapshot.Store(n.core.NeedsSnapshot())
		events := n.events
		if event == nil {
			events = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case events <- event:
			event = nil
			continue
		case request := <-n.requests:
			request()
		case input := <-n.inputs:
			input()
		case <-timer.C:
		}
		n.runQueuedInputs()
		output, err := n.core.Flush(clock.Now())
		if err != nil {
			return fmt.Errorf("ledger node stopped because its storage in %s failed: %w", n.config.Directory, err)
		}
		senders.send(ctx, output)
		transferTime, successorReach := n.core.GetTransfer()
		n.successorReach.Store(int64(successorReach))
		n.transferTime.Store(int64(transferTime))
		n.upgradeStage.Store(uint32(n.core.GetUpgradeStage()))
		if output.LogWrite != nil {
			output.Tasks = append(output.Tasks, output.LogWrite)
		}
		for _, task := range output.Tasks {
			n.workers.Go(func() {
				task.Run()
				n.submitInput(ctx, func() { n.core.FinishTask(clock.Now(), task) })
			})
		}
		n.publishStatus()
		timer.Reset(output.Deadline.Sub(clock.Now()))
	}
}

func (n *Node) runQueuedInputs() {
	defer n.stepDownAfterOverflow()
	for range maxInputsPerFlush {
		select {
		case request := <-n.requests:
			request()
		case input := <-n.inputs:
			input()
		default:
			return
		}
	}
}

func (n *Node) submitInput(ctx context.Context, input func()) {
	select {
	case n.inputs <- input:
	case <-ctx.Done():
	}
}

func (n *Node) publishStatus() {
	status := n.core.GetStatus()
	if previous := n.status.Swap(&status); previous != nil && previous.Leader != status.Leader {
		n.config.Logger.Info("leader changed", "term", status.Term, "leader", status.Leader)
	}
	if now := clock.Now(); status.WaitReason == "" || now >= n.nextWaitLog {
		n.nextWaitLog = now.Add(waitLogInterval)
		if status.WaitReason != "" {
			n.config.Logger.Warn("ledger is unavailable", "reason", status.WaitReason)
		}
	}
}

// trySend reports whether queue had room for value.
func trySend[Value any](queue chan<- Value, value Value) bool {
	select {
	case queue <- value:
		return true
	default:
		return false
	}
}
