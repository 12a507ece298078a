package relay

import (
	"context"
	"log/slog"
	"net/netip"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// maxPlanTransfers bounds the memory that a group's fetches take from their relay.
const maxPlanTransfers = 4

// Config describes one relay candidate. Run sets CoreConfig.NodeCount.
type Config struct {
	CoreConfig
	Nodes       []link.Upstream
	Credentials *pki.Credentials
	Network     transport.Network
	Logger      *slog.Logger
	// DuplicateCount is that of the link.Client to the ledger nodes.
	DuplicateCount int
	// ListPlans gives the argument of Core.OfferPlans, at the start and after each HasPlans.
	ListPlans func() []*plan.Plan
	HasPlans  link.Signal
	ServePlan link.FileSource
}

// GetEndpoint returns where a relay candidate listens.
func GetEndpoint(compiled *plan.Plan, candidate region.MachineID) netip.AddrPort {
	return netip.AddrPortFrom(compiled.Machines[candidate].Address, plan.RelayPort)
}

// process is the state of Run.
type process struct {
	core    *Core
	streams *link.Server
}

// Run serves the machine's group until ctx ends.
func Run(ctx context.Context, config Config) error {
	config.NodeCount = len(config.Nodes)
	core := NewCore(clock.Now(), config.CoreConfig)
	p := &process{core: core, streams: &link.Server{Receiver: core, NeedsFlush: link.NewSignal()}}
	endpoint := GetEndpoint(config.Plan, config.Machine)
	config.Plan = nil // or it would stay in memory after a plan change
	config.HasPlans.Raise()
	group, ctx := errgroup.WithContext(ctx)
	server := p.streams.NewGRPCServer(ctx, config.Credentials)
	link.RegisterFiles(server, config.ServePlan, maxPlanTransfers)
	group.Go(func() error {
		return transport.Serve(transport.WithPriority(ctx), config.Network, endpoint, config.Logger, server.Serve, server.Stop)
	})
	client := link.NewClient(config.Nodes, 0, config.Logger)
	client.DuplicateCount = config.DuplicateCount
	group.Go(func() error { return p.driveCore(ctx, client, &config) })
	return group.Wait()
}

func (p *process) driveCore(ctx context.Context, client *link.Client, config *Config) error {
	alarm, err := clock.NewAlarm(p.streams.NeedsFlush.Raise)
	if err != nil {
		return err
	}
	defer alarm.Close()
	for err == nil {
		var delivery link.Delivery
		select {
		case delivery = <-client.Deliveries():
		case <-config.HasPlans:
			p.core.OfferPlans(clock.Now(), config.ListPlans())
		case <-p.streams.NeedsFlush:
		case <-ctx.Done():
			return ctx.Err()
		}

		p.streams.HandleRequests()
		now := clock.Now()
		if delivery.Update != nil {
			err = p.core.ReceiveUpdate(now, delivery.From, delivery.Update)
		}
		output := p.core.Flush(now)
		if output.IsIdle {
			client.KeepIdleConnections(ctx)
		} else if output.Request != nil {
			client.Send(ctx, output.Route, output.Request)
		}
		alarm.SetDeadline(now, output.Deadline)
	}
	return err
}
