package agent

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/network/transport"
)

const (
	// An address may be assigned late in a boot, and the first launch waits for it.
	addressWaitInterval  = 100 * time.Millisecond
	addressCheckInterval = time.Second
	// addressFetchInterval bounds the load of the agents that wait for a plan with another address.
	addressFetchInterval = 2 * time.Second
)

// errAddressLost ends a registration: discovery would list the machine's instances where they are not (P5).
var errAddressLost = errors.New("the machine's address has changed")

// hasHostAddress reports whether the host can listen at address, or cannot tell.
func hasHostAddress(address netip.Addr) bool {
	return address.IsLoopback() || transport.MayHaveAddress(address)
}

func (p *process) getAddress(files *datadir.PlanFiles) netip.Addr {
	return files.Plan.Machines[p.machine].Address
}

// awaitAddress returns files, or a later plan, once the host has the address that this gives the machine.
func (p *process) awaitAddress(ctx context.Context, files *datadir.PlanFiles) (*datadir.PlanFiles, error) {
	listSources := func(ctx context.Context) []link.Upstream {
		clock.Sleep(ctx, addressFetchInterval)
		return p.listNodesInRandomOrder()[:1]
	}
	for !hasHostAddress(p.getAddress(files)) && ctx.Err() == nil {
		address := p.getAddress(files)
		p.Logger.Warn("waiting, because this host lacks the machine's address; assign it, or change the manifest and run lumen apply",
			"machine", files.Plan.Machines[p.machine].Name, "address", address, "plan_version", files.Plan.Revision.Version())
		fetchCtx, cancel := watchAddress(ctx, address, true, addressWaitInterval)
		later, err := p.replaceFiles(fetchCtx, func() []link.Upstream { return listSources(fetchCtx) }, files.Plan)
		cancel()
		if err == nil {
			files = later
		}
	}
	return files, ctx.Err()
}

// watchAddress returns a context that ends once hasHostAddress returns isPresent. It checks once, and then within interval after each change.
func watchAddress(ctx context.Context, address netip.Addr, isPresent bool, interval time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if !address.IsLoopback() {
		go func() {
			defer cancel()
			changes, _ := transport.SubscribeToAddresses() // if it is nil, each read fails at once, which leaves polling
			context.AfterFunc(ctx, func() { changes.Close() })
			for clock.Sleep(ctx, interval) && hasHostAddress(address) != isPresent {
				_, _ = changes.Read(make([]byte, 1))
			}
		}()
	}
	return ctx, cancel
}

// superviseMachine registers anew whenever the plan or the host has changed the machine's address.
func (p *process) superviseMachine(ctx context.Context) error {
	files, err := p.loadFiles(ctx)
	for err == nil {
		err = p.superviseAtAddress(ctx, files)
		if !errors.Is(err, errAddressLost) {
			break // a path to the next iteration would keep the first plan in memory
		}
		p.Logger.Warn("registration ended", "error", err)
		p.takeStates() // the next inventory replaces them
		files, err = p.plans.active.Load(), nil
	}
	return err
}
