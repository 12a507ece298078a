package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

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

// Run runs a ledger node until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	limitHeapGrowth()
	p, err := openProcess(config)
	if err != nil {
		return err
	}
	jobs := p.buildJobs()
	p.Logger.Info("ledger node started", "node", p.self.Name, "instance_count", len(p.getPlan().Instances))
	group, groupCtx := errgroup.WithContext(ctx)
	for _, run := range jobs {
		group.Go(func() error { return run(groupCtx) })
	}
	switch err := group.Wait(); {
	case errors.Is(err, consensus.ErrSuperseded):
		return errors.Join(err, p.directory.MarkSuperseded())
	case ctx.Err() == nil:
		return err
	default:
		return nil
	}
}

func openProcess(config Config) (p *process, err error) {
	p = &process{Config: config, needsFlush: link.NewSignal()}
	if p.directory, err = datadir.Open(config.Directory); err != nil {
		return nil, err
	}
	id, isNode := p.directory.Config.Identity.NodeID()
	if !isNode {
		return nil, fmt.Errorf("open %s: the directory belongs to %s, not to a ledger node", config.Directory, p.directory.Config.Identity)
	}
	if err := p.directory.CheckNotSuperseded(); err != nil {
		return nil, err
	}
	stored, err := p.directory.ReadMembership()
	if err != nil {
		return nil, err
	}
	self, isListed := stored.FindMember(uint64(id))
	if !isListed {
		return nil, fmt.Errorf("open %s: %s is not listed; copy %s from a machine", config.Directory, p.directory.Config.Identity, datadir.MembersFile)
	}
	p.self = self
	initialFiles, err := p.directory.ReadInitialFiles()
	if err != nil {
		return nil, err
	}
	p.initial = newInitialPlan(*initialFiles)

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
	return p, nil
}

// buildJobs connects the node's jobs, and returns the functions that run them until their context ends.
func (p *process) buildJobs() []func(context.Context) error {
	status, witnesses, times := &statusService{process: p}, &witnessMaintainer{p}, &timeStore{p}
	trust := &trustService{process: p, trust: membership.OpenTrustStore(p.directory, p.Logger)}
	members := &memberService{process: p, announcer: &membership.Announcer{Caller: membership.Caller{
		Port: p.directory.Config.AnnouncementPort, Credentials: p.directory.Credentials, Network: p.Network,
	}}}
	publisher := &planPublisher{process: p, hasPlanChanged: link.NewSignal(), diagnoses: &status.diagnoses}
	driver := &replicaDriver{process: p, publisher: publisher, streams: &link.Server{Receiver: p.replica, NeedsFlush: p.needsFlush}}
	p.replica.restoredTime = times.restoreTime()
	publisher.followPlans(p.replica.Coordinator().State())
	serveOperators := func(ctx context.Context) error {
		syncs := &syncService{process: p}
		return p.serveOperators(ctx, status, members, trust, syncs, &planChanger{process: p, syncs: syncs},
			&controlService{p}, &recordingService{p}, &instanceProxy{p}, &doctorService{p})
	}
	return []func(context.Context) error{
		p.node.Run, p.recording.Run, driver.driveReplica, hugepage.AdviseHeap, driver.serveAgents, serveOperators, members.announceMembership, p.watchLostPlans,
		publisher.publishPlans, status.logStalls, times.saveTime, trust.enforceTrust, trust.followTrust, trust.announceTrust, witnesses.maintainWitnesses,
		p.stopFormerNodes,
	}
}
