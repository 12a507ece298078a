package consensus

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

// simulation runs Cores and witnesses on a virtual clock, network and disks, from one seed.
type simulation struct {
	random    *rand.Rand
	now       clock.Instant
	actions   actionQueue
	options   Options
	nodes     []*simulatedNode // node ID minus 1
	witnesses []*simulatedWitness
	checker   checker

	// A host is a node or a witness. blocked[from][to] drops messages in that direction.
	blocked                                [maxHosts][maxHosts]bool
	lossRate, duplicateRate, longDelayRate float64
	// isDropped, unless it is nil, selects further messages to lose.
	isDropped func(Message) bool
	// On a full link each message waits queueDelay, and at stallRate a retransmission holds up its connection.
	queueDelay time.Duration
	stallRate  float64
	stallEnds  map[[2]int]clock.Instant
}

const (
	maxHosts         = 24
	firstWitnessHost = 16
)

type simulatedNode struct {
	id           region.NodeID
	core         *Core // nil while the node is down
	disk         *storage.Memory
	backups      []*storage.Memory
	deadline     clock.Instant
	pausedUntil  clock.Instant
	syncDuration time.Duration
	reach        int
	lateCount    int // the part of reach that is not recent
	application  application
	// forgottenTerm, if not 0, is the highest term that the node forgot; it then counts as old.
	highestTerm, forgottenTerm region.Term
}

type simulatedWitness struct {
	core         *WitnessCore
	syncDuration time.Duration
	isDown       bool
}

type scheduledAction struct {
	time clock.Instant
	run  func()
}

type actionQueue []scheduledAction

func (q actionQueue) Len() int           { return len(q) }
func (q actionQueue) Less(i, j int) bool { return q[i].time < q[j].time }
func (q actionQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *actionQueue) Push(action any)   { *q = append(*q, action.(scheduledAction)) }
func (q *actionQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func describeSimulatedMember(id region.NodeID) Member {
	return Member{ID: id, Name: fmt.Sprintf("ledger-%d", id), Endpoint: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id))}
}

func newSimulation(seed uint64, nodeCount, witnessCount, spareCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), checker: newChecker()}
	s.options.SnapshotEntryCount = 4 << s.random.IntN(8)
	var initial InitialState
	var candidates []Witness
	for machine := range region.MachineID(witnessCount + spareCount) {
		s.witnesses = append(s.witnesses, &simulatedWitness{core: NewWitnessCore(WitnessState{Incarnation: InitialIncarnation})})
		candidates = append(candidates, Witness{Machine: machine, Name: fmt.Sprintf("m%d", machine), Incarnation: InitialIncarnation})
	}
	initial.Witnesses, initial.SpareWitnesses = candidates[:witnessCount], candidates[witnessCount:]
	for range nodeCount {
		initial.Members = append(initial.Members, describeSimulatedMember(s.addNode().id))
	}
	for _, node := range s.nodes {
		mustSucceed(0, initial.WriteStore(node.disk))
		node.backups = append(node.backups, node.disk.Clone())
		s.startNode(node)
	}
	return s
}

// addNode adds a stopped node with an empty disk. Its first backup is empty too.
func (s *simulation) addNode() *simulatedNode {
	node := &simulatedNode{id: region.NodeID(len(s.nodes) + 1), disk: new(storage.Memory), backups: []*storage.Memory{{}}}
	s.nodes = append(s.nodes, node)
	return node
}

func (s *simulation) scheduleAfter(delay time.Duration, run func()) {
	heap.Push(&s.actions, scheduledAction{s.now.Add(delay), run})
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// runUntil reports whether condition became true within timeout. A violation ends the run.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	end := s.now.Add(timeout)
	for !condition() {
		if s.checker.violation != nil || len(s.actions) == 0 || s.actions[0].time > end {
			s.now = end
			return false
		}
		action := s.actions[0]
		heap.Pop(&s.actions)
		s.now = action.time
		action.run()
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) startNode(node *simulatedNode) {
	if node.core != nil {
		return
	}
	node.disk.WriteError, node.pausedUntil, node.deadline, node.application = nil, 0, 0, application{}
	config := CoreConfig{Options: s.options, ID: node.id, Store: node.disk, State: node.disk.Load(), Random: s.random}
	node.core = mustSucceed(NewCore(config, s.now))
	s.scheduleClient(node)
	s.flushNode(node)
}

func (s *simulation) crashNode(node *simulatedNode) {
	node.core = nil
	node.disk.Crash(s.random.IntN(3))
}

// scheduleInput runs input on the node's current process, after any pause, unless the process has ended.
func (s *simulation) scheduleInput(node *simulatedNode, delay time.Duration, input func()) {
	core := node.core
	s.scheduleAfter(delay, func() {
		if node.core == core {
			s.runInput(node, input)
		}
	})
}

func (s *simulation) runInput(node *simulatedNode, input func()) {
	switch {
	case node.core == nil:
	case s.now < node.pausedUntil:
		s.scheduleInput(node, node.pausedUntil.Sub(s.now)+s.drawDuration(time.Millisecond), input)
	case s.random.IntN(4) == 0:
		input()
		s.scheduleInput(node, s.drawDuration(time.Millisecond), func() {}) // one Flush for several inputs
	default:
		input()
		s.flushNode(node)
	}
}

func (s *simulation) flushNode(node *simulatedNode) {
	output, err := node.core.Flush(s.now)
	node.highestTerm = max(node.highestTerm, node.core.getTerm())
	if err != nil {
		if !errors.Is(err, syscall.ENOSPC) {
			s.checker.reportViolation("node %d stopped: %v", node.id, err)
		}
		s.crashNode(node)
		return
	}
	for _, message := range output.Messages {
		if s.isDropped != nil && s.isDropped(message) {
			continue
		}
		recipient := s.nodes[message.GetRecipient()-1]
		s.transmit(int(node.id), int(recipient.id), func() {
			s.runInput(recipient, func() { recipient.core.Step(s.now, message) })
		})
	}
	for _, request := range output.WitnessRequests {
		s.transmit(int(node.id), firstWitnessHost+int(request.Machine), func() { s.answerWitnessRequest(node, request) })
	}
	if write := output.LogWrite; write != nil {
		s.scheduleInput(node, node.syncDuration, func() {
			write.Run()
			node.core.FinishTask(s.now, write)
		})
	}
	for _, task := range output.Tasks {
		s.scheduleInput(node, s.drawDuration(30*time.Millisecond), func() {
			task.Run()
			s.scheduleInput(node, s.drawDuration(30*time.Millisecond), func() { node.core.FinishTask(s.now, task) })
		})
	}
	if output.Deadline < node.deadline || node.deadline <= s.now {
		node.deadline = output.Deadline
		s.scheduleInput(node, output.Deadline.Sub(s.now), func() {})
	}
	s.applyEvents(node)
}

func (s *simulation) answerWitnessRequest(node *simulatedNode, request WitnessRequest) {
	witness := s.witnesses[request.Machine]
	if witness.isDown {
		return
	}
	core := witness.core
	reply := core.AnswerRequest(s.now, request)
	switch _, isDue := core.BeginWrite(s.now); {
	case isDue && witness.syncDuration == 0:
		core.FinishWrite(s.now)
		reply = core.AnswerRequest(s.now, request)
	case isDue:
		s.scheduleAfter(witness.syncDuration, func() { core.FinishWrite(s.now) })
	}
	s.transmit(firstWitnessHost+int(request.Machine), int(node.id), func() {
		s.runInput(node, func() { node.core.StepWitnessReply(s.now, reply) })
	})
}

func (s *simulation) transmit(fromHost, toHost int, deliver func()) {
	if s.blocked[fromHost][toHost] || s.random.Float64() < s.lossRate {
		return
	}
	delay := s.drawDuration(2 * time.Millisecond)
	if s.random.Float64() < s.longDelayRate {
		delay = s.drawDuration(2 * time.Second)
	}
	if connection := [2]int{fromHost, toHost}; s.queueDelay > 0 {
		const retransmissionDelay = 400 * time.Millisecond
		if s.stallEnds == nil {
			s.stallEnds = map[[2]int]clock.Instant{}
		}
		for sendTime := s.now; s.random.Float64() < s.stallRate; {
			sendTime = sendTime.Add(retransmissionDelay)
			s.stallEnds[connection] = max(s.stallEnds[connection], sendTime)
		}
		delay += s.queueDelay + max(0, s.stallEnds[connection].Sub(s.now))
	}
	s.scheduleAfter(delay, deliver)
	if s.random.Float64() < s.duplicateRate {
		s.scheduleAfter(s.drawDuration(3*time.Second), deliver)
	}
}
