package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/hugepage"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server/coordinator"
	"lumen.example/lumen.git/internal/server/fenceagent"
	"lumen.example/lumen.git/internal/server/recording"
)

// snapshotLogBytesPerInstance spaces the snapshots by their size. At a fixed interval their cost would grow with the square of the region.
const snapshotLogBytesPerInstance = 2

// Config describes one ledger node process. Consensus, Network and Recorder are optional.
type Config struct {
	Directory   string
	Coordinator coordinator.Config
	Consensus   consensus.Options
	Network     transport.Network
	Recorder    history.Recorder
	Logger      *slog.Logger
	// RecordsReports adds history.ReportApplied events.
	RecordsReports bool
	// AdaptManifest, if set, may alter or reject the compiled manifest of lumen apply, as a drill does.
	AdaptManifest func(active, declared *plan.Plan) error
	// ReadPower, if set, answers instead of the manifest's fence_command, as in a drill.
	ReadPower fenceagent.Reader
}

// process is the state of Run.
type process struct {
	Config
	directory *datadir.Directory
	self      client.Member
	announcer *membership.Announcer
	node      *consensus.Node
	recording *recording.Recorder

	trust          *membership.TrustStore
	trustAnnouncer membership.TrustAnnouncer

	initial        initialPlan
	plans          atomic.Pointer[planState]
	hasPlanChanged link.Signal
	planChanges    planChanges

	mutex      sync.Mutex
	replica    *Replica
	streams    *link.Server
	diagnoses  diagnosisCache
	needsFlush link.Signal
}

// Run runs a ledger node until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	limitHeapGrowth()
	p, err := openProcess(config)
	if err != nil {
		return err
	}
	p.Logger.Info("ledger node started", "node", p.self.Name, "instance_count", len(p.getPlan().Instances))
	group, groupCtx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{
		p.node.Run, p.recording.Run, p.driveReplica, hugepage.AdviseHeap, p.serveAgents, p.serveOperators, p.announceMembership, p.publishPlans, p.logStalls, p.saveTime,
		p.followTrust, p.announceTrust, p.maintainWitnesses,
	} {
		group.Go(func() error { return run(groupCtx) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func openProcess(config Config) (p *process, err error) {
	p = &process{Config: config, needsFlush: link.NewSignal(), hasPlanChanged: link.NewSignal()}
	if p.directory, err = datadir.Open(config.Directory); err != nil {
		return nil, err
	}
	id, isNode := p.directory.Config.Identity.NodeID()
	if !isNode {
		return nil, fmt.Errorf("open %s: the directory belongs to %s, not to a ledger node", config.Directory, p.directory.Config.Identity)
	}
	stored, err := p.directory.ReadMembership()
	if err != nil {
		return nil, err
	}
	self, isListed := stored.FindMember(uint64(id))
	if !isListed {
		return nil, fmt.Errorf("open %s: %s is not listed; copy %s from a machine", config.Directory, p.directory.Config.Identity, datadir.MembersFile)
	}
	p.self, p.trust = self, membership.OpenTrustStore(p.directory, config.Logger)
	initialFiles, err := p.directory.ReadInitialFiles()
	if err != nil {
		return nil, err
	}
	p.initial = newInitialPlan(*initialFiles)

	p.announcer = &membership.Announcer{Caller: membership.Caller{
		Port: p.directory.Config.AnnouncementPort, Credentials: p.directory.Credentials, Network: config.Network,
	}}
	config.Consensus.Logger = config.Logger
	config.Consensus.SnapshotLogBytes = cmp.Or(config.Consensus.SnapshotLogBytes,
		max(consensus.DefaultSnapshotLogBytes, snapshotLogBytesPerInstance*len(initialFiles.Plan.Instances)))
	p.node, err = consensus.Open(consensus.Config{Options: config.Consensus, ListenConfig: consensus.ListenConfig{
		Directory: p.directory.GetRaftDirectory(), Credentials: p.directory.Credentials, Endpoint: self.RaftEndpoint, Network: config.Network,
	}})
	if err != nil {
		return nil, err
	}
	p.recording = recording.NewRecorder(recording.Config{
		Directory: p.getRecordingDirectory(), MaxBytes: recording.DefaultMaxBytes, Speed: config.Coordinator.Scheduler.Speed, Logger: config.Logger,
		InitialPlan: initialFiles.EncodedPlan,
	})
	p.replica = NewReplica(clock.Now(), ReplicaConfig{
		Node: id, Plan: initialFiles.Plan, Log: p.node, Coordinator: config.Coordinator, Recorder: config.Recorder, Recording: p.recording, Logger: config.Logger,
		RecordsReports: config.RecordsReports, ReloadPlan: p.initial.loadPlan,
	})
	p.replica.restoredTime = p.restoreTime()
	p.streams = &link.Server{Receiver: p.replica, NeedsFlush: p.needsFlush}
	p.followPlans(p.replica.Coordinator().State())
	return p, nil
}

// withReplica calls use under the lock, with a time that is read after all earlier inputs.
func (p *process) withReplica(use func(now clock.Instant, replica *Replica)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	use(clock.Now(), p.replica)
}

// driveReplica takes all waiting inputs before each flush, so that a slow turn leaves no backlog.
func (p *process) driveReplica(ctx context.Context) (err error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	handleEvent := func(event consensus.Event) {
		p.withReplica(func(now clock.Instant, _ *Replica) { err = p.handleEvent(now, event) })
	}
	for events := p.node.Events(); err == nil; {
		select {
		case event := <-events:
			handleEvent(event)
		case <-p.needsFlush:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		for count := len(events); count > 0 && err == nil; count-- {
			handleEvent(<-events)
		}
		p.mutex.Lock()
		p.streams.HandleRequests()
		now := clock.Now()
		timer.Reset(p.replica.Flush(now).Sub(now))
		p.beginFenceQueries(ctx)
		p.mutex.Unlock()
	}
	return err
}
