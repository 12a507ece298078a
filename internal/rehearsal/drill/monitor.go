package drill

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/hostrecord"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
	"lumen.example/lumen.git/internal/rehearsal/drill/timing"
)

// pipeBytes is the most that Linux grants without privileges. It holds about 15,000 messages.
const pipeBytes = 1 << 20

// maxBatchEvents bounds the time for which the observer holds its lock.
const maxBatchEvents = 512

// monitor passes the messages of all processes to the observer. The order in the pipe is causal,
// because a process sends each message before it acts on it, so nothing is held back for sorting.
type monitor struct {
	runtimeDirectory string
	pipe             ipc.Pipe
	table            *ipc.Table
	input            *os.File
	barriers         chan chan struct{} // for each KindBarrier, its eventBatch.observed
	*eventQueue

	// Only the reader uses these.
	now    clock.Instant
	events []history.Event // not queued yet
	plans  planParts

	instanceMutex sync.Mutex
	instances     *instanceTracker
}

// newMonitor creates the pipe and the table, and analyzes the inputs. Power-on is at origin.
func newMonitor(cluster *cluster, config Config) (m *monitor, origin clock.Instant, err error) {
	m = &monitor{runtimeDirectory: cluster.runtimeDirectory, barriers: make(chan chan struct{})}
	m.table, err = ipc.CreateTable(m.runtimeDirectory, ipc.Dimensions{
		InstanceCount: addSpareRows(len(cluster.plan.Instances)), ServiceCount: addSpareRows(len(cluster.plan.Services)),
		MachineCount: int64(len(cluster.plan.Machines)), NodeCount: int64(len(cluster.layout.Cluster.Nodes)),
	})
	if err != nil {
		return nil, 0, fmt.Errorf("create %s: %w", m.runtimeDirectory+ipc.TableFile, err)
	}
	if err := m.createPipe(); err != nil {
		return nil, 0, errors.Join(fmt.Errorf("create %s: %w", m.runtimeDirectory+ipc.PipeFile, err), m.table.Close())
	}
	m.instances = newInstanceTracker(cluster.plan, config, m.table, m.observeEvent)
	measured := config.Scenario
	if config.Services == child.RealServices {
		measured = measured.WithRealStarts()
	}
	origin = clock.Now()
	m.eventQueue = startEventQueue(rehearsal.NewObserver(rehearsal.Config{
		Manifest: config.Manifest, Scenario: measured, Origin: origin, Speed: config.Speed,
		Detail: history.DetailProtocol, Trace: config.Trace, History: config.History, Recorder: config.Recorder,
	}), timing.NewCollector(cluster.plan))
	go m.readMessages()
	return m, origin, nil
}

func (m *monitor) createPipe() error {
	path := m.runtimeDirectory + ipc.PipeFile
	if err := unix.Mkfifo(path, 0o600); err != nil {
		return err
	}
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, pipeBytes) // with a smaller pipe, senders only wait sooner
	_ = unix.SetNonblock(descriptor, false)                                 // in the runtime's poller, each write would wake a thread
	m.input = os.NewFile(uintptr(descriptor), path)
	if m.pipe, err = ipc.OpenPipe(m.runtimeDirectory); err != nil {
		m.input.Close()
	}
	return err
}

func (m *monitor) close() error {
	err := m.input.Close()
	m.pipe.Send(ipc.Header{Kind: ipc.KindWakeUp}, nil)
	<-m.ended
	return errors.Join(err, m.pipe.Close(), m.table.Close(),
		os.Remove(m.runtimeDirectory+ipc.PipeFile), os.Remove(m.runtimeDirectory+ipc.TableFile))
}

// flush returns when every message sent before the call has been observed. Calls must not overlap.
func (m *monitor) flush() { <-m.flushTable() }

// flushTable is like flush, but returns once the table is current, without waiting for the observer.
func (m *monitor) flushTable() (observed <-chan struct{}) {
	m.pipe.Send(ipc.Header{Kind: ipc.KindBarrier}, nil)
	return <-m.barriers
}

// readMessages returns when close has closed the pipe.
func (m *monitor) readMessages() {
	defer close(m.batches)
	input, buffer := startReadAhead(m.input), make([]byte, ipc.MaxPayloadBytes)
	var header ipc.Header
	for {
		if _, err := io.ReadFull(input, header.GetBytes()); err != nil {
			return
		}
		payload := buffer[:header.PayloadBytes]
		if _, err := io.ReadFull(input, payload); err != nil {
			return
		}
		m.handleMessage(&header, payload)
		if header.Kind == ipc.KindBarrier {
			observed := make(chan struct{})
			m.queueEvents(observed)
			m.barriers <- observed
		} else if input.isEmpty() || len(m.events) >= maxBatchEvents {
			m.queueEvents(nil)
		}
	}
}

func (m *monitor) queueEvents(observed chan struct{}) {
	m.batches <- eventBatch{slices.Clone(m.events), m.now, observed}
	m.events = m.events[:0]
}

func (m *monitor) handleMessage(header *ipc.Header, payload []byte) {
	m.instanceMutex.Lock()
	defer m.instanceMutex.Unlock()
	now := clock.Instant(header.Time)
	m.instances.applyEffects(now)
	defer m.instances.applyEffects(now)
	switch header.Kind {
	case ipc.KindTick:
		m.now = max(m.now, now)
	case ipc.KindEvent:
		event, _, err := history.DecodeEvent(payload)
		if err != nil {
			panic(fmt.Sprintf("decode an event of %d bytes from the drill's own pipe: %v", len(payload), err))
		}
		event.Time = now
		if event.Kind == history.MachinePowerOff {
			m.instances.cutPower(now, event.Machine)
		} else if event.Kind == history.PlanActivated {
			m.receivePlanPart(event)
			return
		} else if event.Kind == history.ControlApplied && event.Detail == history.DetailMinReady {
			m.instances.lowerMinReady(now, event.Service, int(event.Digest))
		}
		m.observeEvent(event)
	case ipc.KindPhase:
		if id := header.State.Instance; id.IsReplacement() && header.State.Phase == region.PhaseStarting {
			m.instances.hosts[id] = m.table.GetHost(id)
		}
		m.instances.applyPhase(now, header.State, int(header.PID))
	case ipc.KindReportedExit:
		m.instances.confirmExit(now, header.State)
	case ipc.KindHang:
		m.instances.changeHangCount(now, header.State.Grant, +1)
	case ipc.KindResume:
		m.instances.changeHangCount(now, header.State.Grant, -1)
	case ipc.KindLookup:
		m.observeEvent(history.Event{
			Time: now, Kind: history.LookupCompleted, Machine: m.instances.getPlacement(header.State.Instance).Machine,
			Generation: header.State.Generation, Service: header.Service, Lookup: hostrecord.ParseAnswer(clock.Instant(header.SendTime), payload),
		})
	}
}

func (m *monitor) observeEvent(event history.Event) {
	// A sender can be overtaken between reading the clock and writing.
	m.now = max(m.now, event.Time)
	event.Time, event.Delay = m.now, m.now.Sub(event.Time)
	m.events = append(m.events, event)
}
