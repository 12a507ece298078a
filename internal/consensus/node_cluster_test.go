package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
)

// testTimeout is generous because tests must pass on a heavily loaded machine.
const testTimeout = 60 * time.Second

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// socketCluster runs nodes with real sockets and disks in one process.
type socketCluster struct {
	t           testing.TB
	authority   *testsupport.Authority
	directory   string
	block       testsupport.LoopbackBlock
	stopWitness map[region.MachineID]func() error
	initial     InitialState
	options     Options
	nodes       map[region.NodeID]*socketNode
}

// socketNode is a Node with an application that records every proposal.
type socketNode struct {
	*Node
	stop     func() error
	finished chan struct{}
	updates  chan struct{}

	mutex sync.Mutex
	view  applicationView
}

type applicationView struct {
	records  [][]byte
	leader   LeaderChanged
	lastRead ReadID
}

func newSocketCluster(t testing.TB, nodeCount, witnessCount int) *socketCluster {
	c := &socketCluster{
		t: t, authority: testsupport.NewAuthority(t), directory: t.TempDir(), nodes: map[region.NodeID]*socketNode{},
		block: testsupport.NewLoopbackBlock(t), stopWitness: map[region.MachineID]func() error{},
	}
	for id := range region.NodeID(nodeCount) {
		c.initial.Members = append(c.initial.Members, c.describeMember(id+1))
	}
	for machine := range region.MachineID(witnessCount) {
		c.initial.Witnesses = append(c.initial.Witnesses, Witness{
			Machine: machine, Name: fmt.Sprintf("m%d", machine), Endpoint: c.block.GetEndpoint(100+int(machine), 7420), Incarnation: InitialIncarnation,
		})
		requireNoError(t, InitializeWitness(c.getWitnessDirectory(machine)))
		c.startWitness(machine)
	}
	return c
}

func (c *socketCluster) getWitnessDirectory(machine region.MachineID) string {
	return filepath.Join(c.directory, c.initial.Witnesses[machine].Name)
}

func (c *socketCluster) startWitness(machine region.MachineID) {
	config := WitnessConfig{ListenConfig: ListenConfig{
		Directory: c.getWitnessDirectory(machine), Credentials: c.authority.IssueMachine(machine), Endpoint: c.initial.Witnesses[machine].Endpoint,
	}}
	c.stopWitness[machine] = runInBackground(c.t, func(ctx context.Context) error { return RunWitness(ctx, config) })
}

func (c *socketCluster) stopAllNodes() {
	for _, node := range c.nodes {
		requireNoError(c.t, node.stop())
	}
}

func (c *socketCluster) describeMember(id region.NodeID) Member {
	return Member{ID: id, Name: fmt.Sprintf("ledger-%d", id), Endpoint: c.block.GetEndpoint(int(id), 7400)}
}

func (c *socketCluster) buildConfig(id region.NodeID) Config {
	member := c.describeMember(id)
	return Config{Options: c.options, ListenConfig: ListenConfig{
		Directory: filepath.Join(c.directory, member.Name), Endpoint: member.Endpoint,
		Credentials: c.authority.IssueNode(id),
	}}
}

func (c *socketCluster) initializeAndStart() {
	for _, member := range c.initial.Members {
		requireNoError(c.t, Initialize(c.buildConfig(member.ID).Directory, member.ID, c.initial))
		c.startNode(member.ID)
	}
}

func (c *socketCluster) startNode(id region.NodeID) *socketNode {
	return c.startWithConfig(c.buildConfig(id))
}

func (c *socketCluster) startWithConfig(config Config) *socketNode {
	opened, err := Open(config)
	requireNoError(c.t, err)
	node := &socketNode{Node: opened, finished: make(chan struct{}), updates: make(chan struct{}, 1)}
	id := node.GetStatus().ID
	stop := runInBackground(c.t, func(ctx context.Context) error {
		defer close(node.finished)
		return node.Run(ctx)
	})
	node.stop = func() error {
		delete(c.nodes, id)
		return stop()
	}
	go node.applyEvents()
	c.nodes[id] = node
	return node
}

// runInBackground returns a function that cancels run and returns its result.
func runInBackground(t testing.TB, run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stop() })
	return stop
}

func (n *socketNode) applyEvents() {
	for {
		select {
		case <-n.finished:
			return
		case event := <-n.Events():
			n.applyEvent(event)
			trySend(n.updates, struct{}{})
		}
	}
}

func (n *socketNode) applyEvent(event Event) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch event := event.(type) {
	case LeaderChanged:
		n.view.leader = event
	case ReadConfirmed:
		n.view.lastRead = event.ID
	case Restored:
		n.view.records = nil
		if len(event.Data) > 0 {
			mustSucceed(0, gob.NewDecoder(bytes.NewReader(event.Data)).Decode(&n.view.records))
		}
	case Committed:
		if len(event.Data) > 0 {
			n.view.records = append(n.view.records, event.Data)
		}
		if records := n.view.records; n.NeedsSnapshot() {
			n.SaveSnapshot(event.Index, func() []byte { return encodeRecords(records) })
		}
	}
}

func encodeRecords(records [][]byte) []byte {
	var buffer bytes.Buffer
	mustSucceed(0, gob.NewEncoder(&buffer).Encode(records))
	return buffer.Bytes()
}

func (n *socketNode) getView() applicationView {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.view
}

func (v applicationView) containsRecord(record []byte) bool {
	return slices.ContainsFunc(v.records, func(other []byte) bool { return bytes.Equal(other, record) })
}

func (c *socketCluster) waitForLeader() (leader *socketNode) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, testTimeout, func() bool {
		for id, node := range c.nodes {
			if node.getView().leader.Leader == id {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

func (c *socketCluster) findFollower() region.NodeID {
	leader := c.waitForLeader()
	for id, node := range c.nodes {
		if node != leader {
			return id
		}
	}
	panic("the cluster has no follower")
}

// commitRecord proposes record, again after each change of leader, until it is committed.
func (c *socketCluster) commitRecord(record []byte) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, testTimeout, func() bool {
		leader := c.waitForLeader()
		before := leader.getView()
		leader.Propose(before.leader.Term, record)
		for {
			view := leader.getView()
			if len(view.records) > len(before.records) && bytes.Equal(view.records[len(view.records)-1], record) {
				return true
			}
			if view.leader != before.leader || view.leader.Leader != leader.GetStatus().ID {
				return false
			}
			select {
			case <-leader.updates:
			case <-time.After(testTimeout):
				c.t.Fatal("a proposal was neither committed nor ended by a LeaderChanged event")
			}
		}
	})
}

// requireRecords checks that every running node holds the records when it confirms a read.
func (c *socketCluster) requireRecords(records ...[]byte) {
	c.t.Helper()
	for id, node := range c.nodes {
		readID := ReadID(rand.Uint64())
		testsupport.WaitUntil(c.t, testTimeout, func() bool {
			node.RequestRead(readID)
			time.Sleep(20 * time.Millisecond)
			return node.getView().lastRead == readID
		})
		for _, record := range records {
			if !node.getView().containsRecord(record) {
				c.t.Fatalf("node %d confirmed a read without the committed record %.20q", id, record)
			}
		}
	}
}
