package agent

import (
	"log/slog"
	"net/netip"

	"lumen.example/lumen.git/internal/agent/cpubudget"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// Config describes one agent process.
type Config struct {
	Directory        string
	BootID           region.BootID
	DiscoveryAddress netip.Addr
	// WaitDirectory has the socket of lumen wait. Without it, each declared gated instance is taken to have a caller, as in a drill.
	WaitDirectory string
	// CPUBudget is set if the process has a real-time policy.
	CPUBudget *cpubudget.Budget
	Logger    *slog.Logger
	Options
}

// Options are the switches that lumen agent and lumen drill both have.
type Options struct {
	// DirectStream (--direct-streams) bypasses the relays. It saves one hop, and is off because the leader's work then
	// grows with the machines. It suits a region of a few hundred machines (journal/full-size-drill.md).
	DirectStream bool
	// FollowAllServices (--follow-all-services) saves the first lookup of a service one round trip to the relay. It is off
	// because every change then reaches every machine. It suits a machine whose clients ask for
	// arbitrary names, such as a proxy (journal/full-size-drill.md).
	FollowAllServices bool
}

// Rehearsal is what a drill, a load test or a test changes in an agent. Every field is optional, and the zero value is production.
type Rehearsal struct {
	// OpenRunner replaces supervisor.Open.
	OpenRunner supervisor.OpenFunc
	// Network replaces that of the host.
	Network transport.Network
	// Recorder receives the events that the checker needs.
	Recorder history.Recorder
	// RecordsStarts adds history.ProcessStart events, for instances that record nothing themselves.
	RecordsStarts bool
	// Store receives the view, so that the caller can look up without a socket.
	Store *discovery.Store
	// DuplicateCount is the number of extra copies of each request of the agent and its relay, which stand for retries (journal/bench.md).
	DuplicateCount int
	// IsAlwaysAtGate stands for a lumen gate that runs in every boot. A drill has no normal scheduler to run one.
	IsAlwaysAtGate bool
	// Plans replaces the plans in Config.Directory, so that the agents of one process hold one copy.
	Plans *SharedPlans
	// Speed is that of a drill. 0 means 1.
	Speed clock.Speed
	// AdaptSpec may change what the runner gets for an instance.
	AdaptSpec func(*plan.Plan, region.InstanceID, *supervisor.Spec)
}
