package agent

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/agent/instancedir/planrequest"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// FormatIdentity returns the supervisor.Config.Identity of a machine.
func FormatIdentity(cluster pki.Fingerprint, machine region.MachineID) string {
	return fmt.Sprintf("%s-%d", cluster, machine)
}

// process is the state of Run.
type process struct {
	Config
	Rehearsal
	directory *datadir.Directory
	machine   region.MachineID
	identity  string
	address   netip.Addr // of the present runner and registration
	members   *membership.Store
	trust     *membership.TrustStore
	store     *discovery.Store
	watcher   *attribution.Watcher

	mutex      sync.Mutex
	states     []region.InstanceState // from the supervisor
	evidence   []attribution.Evidence // from watcher
	stopOrders stopOrders
	hasStates  link.Signal

	gate    gateFiles
	calls   *callDriver
	pauses  pauseWatch
	contact contactWatch
	witness witnessHost

	inspections chan inspection
	alarm       *clock.Alarm
	isDue       link.Signal // raised by alarm

	replacements replacementLoader
	plans        planSwitch
	hasPlans     link.Signal // tells the relay that plans has changed
	usesRelay    atomic.Bool // current during a fetch
}

func openProcess(config Config, rehearsal Rehearsal) (*process, error) {
	if rehearsal.OpenRunner == nil {
		rehearsal.OpenRunner = supervisor.Open
	}
	directory, err := datadir.Open(config.Directory)
	if err != nil {
		return nil, err
	}
	machine, isAgent := directory.Config.Identity.MachineID()
	if !isAgent {
		return nil, fmt.Errorf("open %s: the directory belongs to %s, not to a machine", config.Directory, directory.Config.Identity)
	}
	if directory.ClusterDamage != nil {
		config.Logger.Warn("file damaged; using the copy in "+pki.CAFile, "error", directory.ClusterDamage)
	}
	return &process{
		Config:      config,
		Rehearsal:   rehearsal,
		gate:        gateFiles{opened: make(chan struct{})},
		directory:   directory,
		machine:     machine,
		identity:    FormatIdentity(directory.Config.Fingerprint, machine),
		store:       cmp.Or(rehearsal.Store, discovery.NewStore()),
		hasStates:   link.NewSignal(),
		hasPlans:    link.NewSignal(),
		isDue:       link.NewSignal(),
		plans:       planSwitch{store: datadir.PlanStore{Directory: directory, SkipsSync: rehearsal.Plans != nil}}, // a drill's power cut keeps the page cache
		inspections: make(chan inspection),
		members:     membership.OpenStore(directory, config.Logger),
		trust:       membership.OpenTrustStore(directory, config.Logger),
	}, nil
}

// Run runs an agent until ctx ends, and then returns nil. Its instances keep running.
func Run(ctx context.Context, config Config) error { return RunRehearsal(ctx, config, Rehearsal{}) }

// RunRehearsal is Run with the changes of rehearsal.
func RunRehearsal(ctx context.Context, config Config, rehearsal Rehearsal) error {
	p, err := openProcess(config, rehearsal)
	if err != nil {
		return err
	}
	if err := p.loadWitnessEndpoint(); err != nil {
		return err
	}
	releaseLock, err := supervisor.AcquireAgentLock(p.identity, p.Directory)
	if err != nil {
		return err
	}
	defer releaseLock()
	if p.alarm, err = clock.NewAlarm(p.isDue.Raise); err != nil {
		return err
	}
	defer p.alarm.Close()
	p.watcher = attribution.NewWatcher(cmp.Or(p.Speed, 1).ToClock(region.LookupRepeatInterval), p.queueEvidence)

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return discovery.Serve(groupCtx, discovery.Config{
			Store: p.store, Machine: p.machine, Address: p.DiscoveryAddress, Watcher: p.watcher, Budget: p.CPUBudget, Logger: p.Logger,
		})
	})
	if !p.IsAlwaysAtGate {
		go p.watchGateWaiter(groupCtx) // not awaited, because the disk may hang
	}
	group.Go(func() error { return p.serveOperators(groupCtx) })
	group.Go(func() error { return p.hostWitness(groupCtx) })
	group.Go(func() error { return p.superviseMachine(groupCtx) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	p.storeBootMarker(stoppedMarker, true)
	return nil
}

// openRunner adopts what still runs, under files or a later plan.
func (p *process) openRunner(ctx context.Context, files *datadir.PlanFiles) (_ supervisor.Runner, _ []region.InstanceState, err error) {
	for ; err == nil; files, err = p.replaceFiles(ctx, p.listNodesInRandomOrder, files.Plan) {
		if files, err = p.awaitAddress(ctx, files); err != nil {
			break
		}
		p.setActiveFiles(files)
		runner, inventory, err := p.adoptInstances(ctx, files)
		if err != nil {
			return nil, nil, err
		}
		if conflict := p.checkAdoptedInstances(files, runner); conflict != nil {
			p.Logger.Error("not registering; waiting for a later plan; if lumen recover has lost plan versions, reboot this machine", "error", conflict)
		} else if slices.ContainsFunc(inventory, func(state region.InstanceState) bool { return isOfLaterPlan(files.Plan, p.machine, state.Grant) }) {
			// A registration without them would close their grants (P3).
			p.Logger.Warn("instances of a later plan are running; fetching it from a ledger node", "plan_version", files.Plan.Revision.Version())
		} else {
			return runner, inventory, nil
		}
		runner.Close()
	}
	return nil, nil, err
}

// adoptInstances opens the runner. It does so twice if it finds a replacement that only a ledger node can describe.
func (p *process) adoptInstances(ctx context.Context, files *datadir.PlanFiles) (supervisor.Runner, []region.InstanceState, error) {
	runner, inventory, err := p.OpenRunner(p.buildRunnerConfig(files))
	unknown := p.listUnknownReplacements(inventory)
	if err != nil || len(unknown) == 0 {
		return runner, inventory, err
	}
	runner.Close()
	if p.replacements.specs, err = p.fetchReplacementSpecs(ctx, files, unknown, false); err != nil {
		return nil, nil, err
	}
	return p.OpenRunner(p.buildRunnerConfig(files))
}

// buildBaseRunnerConfig returns the settings that need no file.
func (c *Config) buildBaseRunnerConfig() supervisor.Config {
	return supervisor.Config{
		Directory:      filepath.Join(c.Directory, "instances"),
		AgentDirectory: c.Directory,
		BootID:         c.BootID,
		DiscoveryURL:   "http://" + netip.AddrPortFrom(c.DiscoveryAddress, discovery.DefaultHTTPPort).String(),
		Report:         func(region.InstanceState) {},
		Logger:         c.Logger,
	}
}

func (p *process) buildRunnerConfig(files *datadir.PlanFiles) supervisor.Config {
	config, machine := p.buildBaseRunnerConfig(), &files.Plan.Machines[p.machine]
	config.Identity, config.Machine, config.MachineName, config.Address = p.identity, p.machine, machine.Name, machine.Address
	config.Specs, config.BaseGeneration = p.replacements.addSpecs(p.buildSpecs(files)), files.Plan.BaseGeneration
	config.Report, config.IsLaunchBlocked, config.RecordStart = p.queueState, p.isLaunchBlocked, p.recordStart
	config.DataDirectories = instancedir.Config{
		Cluster: string(p.directory.Config.Fingerprint), SkipsSync: p.plans.store.SkipsSync,
		Records: planrequest.Records(func() *plan.Plan { return p.plans.active.Load().Plan }),
	}
	config.IsGateOpen, config.GetStopStatus, config.AwaitLaunch = p.gate.isOpen.Load, p.getStopStatus, p.awaitLaunch
	return config
}

// superviseAtAddress returns errAddressLost once the plan has another address for the machine, or the host lacks it.
func (p *process) superviseAtAddress(ctx context.Context, files *datadir.PlanFiles) error {
	runner, inventory, err := p.openRunner(ctx, files)
	if err != nil {
		return err
	}
	defer runner.Close()
	defer p.plans.close()
	defer p.replacements.close()
	compiled := p.plans.active.Load().Plan
	p.Logger.Info("agent started", "machine", compiled.Machines[p.machine].Name, "inventory_count", len(inventory))

	var firstReadyTimes map[region.Grant]clock.Instant
	var unreadyTimeouts map[region.Grant]time.Duration
	adopter, isReal := runner.(*supervisor.Supervisor)
	if isReal {
		firstReadyTimes, unreadyTimeouts = adopter.GetFirstReadyTimes(), adopter.GetUnreadyTimeouts()
	}
	core := NewCore(clock.Now(), CoreConfig{
		Plan: compiled, Machine: p.machine, BootID: p.BootID, Nonce: drawNonce(), Inventory: inventory, Recorder: p.Recorder,
		Speed: p.Speed, FollowAllServices: p.FollowAllServices, HasPassedGate: gateOpen.isSet(p.Directory, p.BootID),
		AssumesCallers: p.WaitDirectory == "", RecordsPreparations: p.RecordsStarts, FirstReadyTimes: firstReadyTimes,
		HasOutlivedContact: p.loadLostContact(), StoppedBootID: p.loadStoppedBoot(), UnreadyTimeouts: unreadyTimeouts, PacesLaunches: isReal,
	})
	p.pauses = pauseWatch{}
	p.address = compiled.Machines[p.machine].Address
	addressCtx, cancel := watchAddress(ctx, p.address, false, addressCheckInterval)
	defer cancel()
	p.calls = p.startCallDriver(addressCtx, core, runner)
	for err == nil {
		err = p.driveCore(addressCtx, core, runner, p.getLedgerNodes())
	}
	if addressCtx.Err() != nil && ctx.Err() == nil {
		return errAddressLost
	}
	return err
}

// isLaunchBlocked repeats the check of Core.takeLaunches on the present view (P1).
func (p *process) isLaunchBlocked(grant region.Grant) (isBlocked bool) {
	p.store.Read(func(view *readyset.View) {
		isReady := view.AreHardDependenciesReady(grant.Instance, p.machine)
		_, isFresh := view.GetAge(clock.Now())
		// A launch that waited for the disk may have been overtaken by a forced handover.
		isBlocked = !isReady || !isFresh || p.gate.isOpen.Load()
	})
	return isBlocked
}

func (p *process) recordStart(grant region.Grant) {
	if p.RecordsStarts {
		compiled := p.plans.active.Load().Plan
		p.Recorder(history.Event{
			Kind: history.ProcessStart, Machine: p.machine, Service: compiled.GetServiceID(grant.Instance), Index: compiled.GetOrdinal(grant.Instance), Generation: grant.Generation,
		})
	}
}

func drawNonce() region.Nonce { return region.Nonce(rand.Uint64() | 1) }

func (p *process) queueState(state region.InstanceState) {
	p.mutex.Lock()
	p.states = append(p.states, state)
	p.mutex.Unlock()
	p.hasStates.Raise()
}

func (p *process) takeStates() []region.InstanceState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	states := p.states
	p.states = nil
	return states
}

// driveCore returns nil, with its streams closed, when the membership or the relay group changes.
func (p *process) driveCore(ctx context.Context, core *Core, runner supervisor.Runner, nodes ledgerNodes) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	routes := routeWatch{plan: core.GetRoutingPlan()}
	defer p.startRelay(ctx, routes.plan, nodes)()
	relays := p.listRelays(routes.plan)
	topology := feed.Topology{RelayCount: len(relays), NodeCount: len(nodes.upstreams)}
	p.store.Update(func() { core.SetUpstreams(clock.Now(), topology, nodes.epoch) })
	client := link.NewClient(append(relays, nodes.upstreams...), feed.ComputeDialDelay(len(core.View().Plan().Machines)), p.Logger)
	client.DuplicateCount = p.DuplicateCount
	findOwner := selectFindOwner(runner)
	for {
		p.pauses.checkForPause(clock.Now(), core, runner)
		// After every wake-up: a heartbeat must not confirm a state that is known to be old.
		if states := p.takeStates(); len(states) > 0 {
			reportTime := clock.Now()
			for _, state := range states {
				core.ReportState(reportTime, state)
			}
		}
		p.passEvidence(core)
		p.followPlans(ctx, core, runner)
		if p.getAddress(p.plans.active.Load()) != p.address {
			return errAddressLost
		}
		p.followReplacements(ctx, core)
		p.checkRoutes(core, &routes)
		p.synchronizeGate(core)
		now := clock.Now()
		p.followContact(now, core)
		output := core.Flush(now)
		p.watcher.SetStarts(core.GetStarts(), findOwner)
		if output.HasRegistered {
			// A relay stays fresh for seconds after the quorum is lost. Only the registration proves a quorum since this process began.
			p.store.Attach(core.View())
			runner.AdoptExternal(output.ExternalGrants)
		}
		p.publishStopOrders(core)
		for _, grant := range output.Stops {
			runner.Stop(grant)
		}
		for _, grant := range output.Preemptions {
			runner.Preempt(grant)
		}
		for _, grant := range output.Advisories {
			runner.AdvisePreemption(grant)
		}
		p.calls.matchPassedCallers()
		if output.HasObservedChanged {
			runner.Observe(output.Observed)
		}
		for _, grant := range output.Launches {
			p.calls.launchGrant(runner, grant)
		}
		p.calls.repeatCalls(output.RepeatedCalls)
		p.calls.closeDepartedGrants(now)
		if output.HasRegistered {
			output.Deadline = now // a recheck may be due
		}
		if output.Request != nil {
			client.Send(ctx, output.Route, output.Request)
			output.Deadline = min(output.Deadline, core.SetDialTime(client.GetDialTime()))
		}
		p.alarm.SetDeadline(now, output.Deadline)
		hasStates := p.hasStates
		if core.subscription.IsReportWaiting() {
			hasStates = nil // the alarm takes them all at once
		}

		select {
		case delivery := <-client.Deliveries():
			var err error
			p.store.Update(func() { err = core.ReceiveUpdate(clock.Now(), delivery.From, delivery.Update) })
			if err != nil {
				return err
			}
		case service := <-p.store.FollowRequests():
			p.store.Follow(service, core.FollowService)
		case event := <-p.calls.events:
			p.calls.handleEvent(event)
		case inspect := <-p.inspections:
			inspect(core, runner)
		case fetched := <-p.plans.fetched:
			p.acceptFetchedPlan(core, fetched)
		case specs := <-p.replacements.fetched:
			p.acceptReplacementSpecs(core, runner, specs)
		case <-routes.expired:
			return nil
		case <-nodes.changed:
			return nil
		case <-hasStates:
		case <-p.pauses.checked:
		case <-p.isDue:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
