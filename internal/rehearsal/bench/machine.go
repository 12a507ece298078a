package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

// machine is the supervisor.Runner of one agent, and the client of its discovery.
type machine struct {
	supervisor.EmulationInspector
	worker          *worker
	lookUpInProcess discovery.LookupFunc
	discovery       *fasthttp.HostClient
	reportState     func(region.InstanceState)

	// Only the agent's goroutine uses these: the scheduled times of its unacknowledged reports, in
	// order, and the sequence numbers of those that it has seen.
	offsets   []time.Duration
	sequences []region.Sequence

	mutex  sync.Mutex
	grants map[region.InstanceID]region.Grant
}

const bootID = "bench"

func (w *worker) addMachine(id region.MachineID) *machine {
	m := &machine{worker: w, grants: map[region.InstanceID]region.Grant{}}
	for _, instance := range w.listReporting(id) {
		m.offsets = append(m.offsets, w.offsets[instance])
	}
	slices.Sort(m.offsets)
	w.machines[id] = m
	w.pendingCount.Add(int64(len(m.offsets)))
	return m
}

// connectDiscovery returns the store that the machine's lookups reach, in process and over HTTP.
func (m *machine) connectDiscovery(id region.MachineID) *discovery.Store {
	address, store := m.worker.plan.Machines[id].Address, discovery.NewStore()
	m.lookUpInProcess = discovery.NewLookupFunc(store, id)
	endpoint, network := netip.AddrPortFrom(address, discovery.DefaultHTTPPort), localcluster.MachineNetwork{Source: address}
	m.discovery = &fasthttp.HostClient{
		Addr: endpoint.String(), MaxIdleConnDuration: time.Hour, MaxConns: 1, MaxConnWaitTimeout: drainTimeout, NoDefaultUserAgentHeader: true,
		Dial: func(string) (net.Conn, error) { return network.Dial(context.Background(), endpoint) },
	}
	return store
}

// prepareAgent returns the function that runs the production agent of a machine.
func (w *worker) prepareAgent(id region.MachineID) (run func(context.Context) error, err error) {
	m, declared := w.addMachine(id), &w.plan.Machines[id]
	store, network := m.connectDiscovery(id), localcluster.MachineNetwork{Source: declared.Address}
	run = func(ctx context.Context) error {
		config := agent.Config{Directory: w.layout.GetMachineDirectory(declared.Name), BootID: bootID, DiscoveryAddress: declared.Address, Logger: w.logger}
		return agent.RunRehearsal(ctx, config, agent.Rehearsal{
			OpenRunner: m.openRunner, Recorder: m.recordEvent, Network: network,
			Plans: w.plans, Store: store, DuplicateCount: w.config.CopyCount - 1,
		})
	}
	if w.config.isKilled(id) {
		run = w.makeKillable(run)
	}
	return run, nil
}

func (m *machine) openRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	m.reportState = config.Report
	return m, nil, nil
}

// Launch holds the grant until the schedule makes its instance ready.
func (m *machine) Launch(grant region.Grant) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch _, isKnown := m.grants[grant.Instance]; {
	case isKnown:
		m.worker.noteRegrant()
	case m.worker.isDependent(grant.Instance):
		m.worker.noteLaunch(clock.Now(), grant.Instance)
	default:
		m.worker.pendingCount.Add(-1)
	}
	m.grants[grant.Instance] = grant
}

func (*machine) AdoptExternal([]region.Grant) {}

func (*machine) Stop(region.Grant) {}

func (*machine) Preempt(region.Grant) {}

func (*machine) AdvisePreemption(region.Grant) {}

func (*machine) Observe([]region.InstanceID) {}

func (*machine) SetSpecs(map[region.InstanceID]supervisor.Spec) {}

func (*machine) Close() error { return nil }

func (m *machine) getGrant(instance region.InstanceID) region.Grant {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.grants[instance]
}

// recordEvent times each report from its scheduled time to the agent's receipt of its commit.
func (m *machine) recordEvent(event history.Event) {
	if event.Kind == history.ReportSent && event.Phase.IsReady() {
		m.sequences = append(m.sequences, event.Sequence)
	}
	if event.Kind != history.ReportAcknowledged {
		return
	}
	w := m.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, _ := slices.BinarySearch(m.sequences, event.Sequence+1)
	offset := event.Time.Sub(w.startTime)
	for _, scheduled := range m.offsets[:count] {
		w.samples.Acknowledgements = append(w.samples.Acknowledgements, offset-scheduled)
	}
	m.offsets, m.sequences = m.offsets[count:], slices.Delete(m.sequences, 0, count)
	w.samples.LastAcknowledgement = max(w.samples.LastAcknowledgement, offset)
	w.samples.AcknowledgedIndex = max(w.samples.AcknowledgedIndex, event.LedgerIndex)
	w.pendingCount.Add(int64(-count))
}

// fetchAnswer does not use package client, whose two goroutines per connection cost more than the agent's answer.
func (m *machine) fetchAnswer(ctx context.Context, name string) (reply client.Answer, err error) {
	if err := ctx.Err(); err != nil {
		return reply, err
	}
	status, body, err := m.discovery.Get(nil, "http://"+m.discovery.Addr+"/v1/services/"+name)
	if err != nil {
		return reply, err
	} else if status != fasthttp.StatusOK {
		return reply, fmt.Errorf("look up service %q: HTTP status %d", name, status)
	}
	err = json.Unmarshal(body, &reply)
	return reply, err
}

// lookUpOverSocket also checks each listed machine and endpoint against the plan.
func (m *machine) lookUpOverSocket(ctx context.Context, name string) (discovery.Answer, error) {
	reply, err := m.fetchAnswer(ctx, name)
	if err != nil {
		return discovery.Answer{}, err
	}
	compiled := m.worker.plan
	service, _ := compiled.FindService(name)
	declared := compiled.Services[service].Instances
	answer := discovery.Answer{Age: time.Duration(reply.AgeMilliseconds) * time.Millisecond, ReadyCount: reply.ReadyCount}
	for _, listed := range reply.Instances {
		if listed.Index >= len(declared) {
			return answer, fmt.Errorf("%w: %s/%d is not declared", errWrong, name, listed.Index)
		}
		placement := compiled.Instances[declared[listed.Index]]
		if host := &compiled.Machines[placement.Machine]; listed.Machine != host.Name || listed.Address != host.Address || listed.Port != placement.Port {
			return answer, fmt.Errorf("%w: %s/%d is not at %v on %q", errWrong, name, listed.Index, listed.GetEndpoint(), listed.Machine)
		}
		answer.Instances = append(answer.Instances, declared[listed.Index])
	}
	return answer, nil
}
