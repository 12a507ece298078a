package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lumen/internal/pki"
	"lumen/internal/region"
)

// testTimeout is generous because tests must pass on a heavily loaded machine.
const testTimeout = 60 * time.Second

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: expected that %s", testTimeout, description)
		}
	}
}

// socketCluster runs nodes with real sockets and disks in one process.
type socketCluster struct {
	t         testing.TB
	authority *pki.Authority
	directory string
	address   netip.Addr
	initial   InitialState
	options   Options
	nodes     map[region.NodeID]*socketNode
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

func newSocketCluster(t testing.TB, nodeCount int) *socketCluster {
	c := &socketCluster{
		t: t, authority: mustSucceed(pki.NewAuthority("test")), directory: t.TempDir(), nodes: map[region.NodeID]*socketNode{},
		address: netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(256)), byte(1 + rand.IntN(250))}),
	}
	for id := range region.NodeID(nodeCount) {
		c.initial.Members = append(c.initial.Members, c.describeMember(id+1))
	}
	return c
}

func (c *socketCluster) describeMember(id region.NodeID) Member {
	return Member{ID: id, Name: fmt.Sprintf("ledger-%d", id), Endpoint: netip.AddrPortFrom(c.address, 17000+uint16(id))}
}

func (c *socketCluster) buildConfig(id region.NodeID) Config {
	member := c.describeMember(id)
	return Config{Options: c.options, ListenConfig: ListenConfig{
		Directory: filepath.Join(c.directory, member.Name), Endpoint: member.Endpoint,
		Credentials: mustSucceed(c.authority.IssueCredentials(pki.NewLedgerIdentity(member.Name, id))),
	}}
}

func (c *socketCluster) initializeAndStart() {
	for _, member := range c.initial.Members {
		requireNoError(c.t, InitializeCluster(c.buildConfig(member.ID).Directory, member.ID, c.initial))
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
	waitUntil(c.t, "a node leads", func() bool {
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
	waitUntil(c.t, "a record commits", func() bool {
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
		waitUntil(c.t, fmt.Sprintf("node %d confirms a read", id), func() bool {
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
