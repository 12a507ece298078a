package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"lumen/client"
	"lumen/internal/discovery"
	"lumen/internal/history"
	"lumen/internal/region"
	"lumen/internal/supervisor"
)

// machine is the supervisor.Runner of one agent, and the client of its discovery.
type machine struct {
	supervisor.EmulationInspector
	worker          *worker
	lookUpInProcess discovery.LookupFunc
	discovery       *client.Discovery
	reportState     func(region.InstanceState)
	unacknowledged  []sentReport // only the agent's goroutine uses it

	mutex  sync.Mutex
	grants map[region.InstanceID]region.Grant
}

type sentReport struct {
	sequence region.Sequence
	instance region.InstanceID
}

func (m *machine) openRunner(config supervisor.Config) (supervisor.Runner, []region.InstanceState, error) {
	m.reportState = config.Report
	return m, nil, nil
}

// Launch holds the grant until the schedule makes its instance ready.
func (m *machine) Launch(grant region.Grant) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isKnown := m.grants[grant.Instance]; !isKnown {
		m.worker.pendingCount.Add(-1)
	}
	m.grants[grant.Instance] = grant
}

func (*machine) AdoptExternal([]region.Grant) {}

func (*machine) Stop(region.Grant) {}

func (*machine) Observe([]region.InstanceID) {}

func (*machine) SetSpecs(map[region.InstanceID]supervisor.Spec) {}

func (*machine) Close() error { return nil }

func (m *machine) reportReady(instance region.InstanceID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportState(region.InstanceState{Grant: m.grants[instance], Phase: region.PhaseRunning})
}

// recordEvent times each report from its scheduled time to the agent's receipt of its commit.
func (m *machine) recordEvent(event history.Event) {
	w := m.worker
	if event.Kind == history.ReportSent && event.Phase.IsReady() {
		m.unacknowledged = append(m.unacknowledged, sentReport{event.Sequence, w.plan.Services[event.Service].Instances[event.Index]})
	}
	if event.Kind != history.ReportAcknowledged {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ; len(m.unacknowledged) > 0 && m.unacknowledged[0].sequence <= event.Sequence; m.unacknowledged = m.unacknowledged[1:] {
		offset := event.Time.Sub(w.startTime)
		w.samples.Acknowledgements = append(w.samples.Acknowledgements, offset-w.offsets[m.unacknowledged[0].instance])
		w.samples.LastAcknowledgement = max(w.samples.LastAcknowledgement, offset)
		w.pendingCount.Add(-1)
	}
}

// lookUpOverSocket also checks each listed machine and endpoint against the plan.
func (m *machine) lookUpOverSocket(ctx context.Context, name string) (discovery.Answer, error) {
	reply, err := m.discovery.LookUp(ctx, name, discovery.DefaultLimit)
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
