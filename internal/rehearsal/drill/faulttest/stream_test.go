package faulttest

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/transport"
)

const (
	maxElectionTimeout = time.Second
	stalenessLimit     = 5 * time.Second
	testNonce          = region.Nonce(2) // an agent's is odd
)

// agentStream is a TLS stream from the test to a ledger node, with a machine's credentials.
type agentStream struct {
	cluster
	stream *transport.FrameConnection
}

func (c cluster) openStream(machine string, node region.NodeID) agentStream {
	return agentStream{c, c.ConnectAsAgent(machine, node)}
}

// sendRequest asks for the whole state, and returns the probe that the reply will echo.
func (s agentStream) sendRequest(request protocol.Request) protocol.Probe {
	request.Probe, request.NeedsReply = protocol.Probe{Nonce: testNonce, SendTime: clock.Now()}, true
	requireNoError(s.t, s.stream.Send(request.Encode()))
	return request.Probe
}

func (s agentStream) receiveReply(probe protocol.Probe) *protocol.Update {
	for {
		var message lumenpb.FeedUpdate
		requireNoError(s.t, s.stream.Receive(&message))
		update, err := protocol.DecodeUpdate(&message)
		requireNoError(s.t, err)
		if update.IsUnavailable || update.Probe == probe {
			return update
		}
	}
}

// callLeader repeats request, as machine, until a leader replies with a proof.
func (c cluster) callLeader(machine string, request protocol.Request) (leader region.NodeID, stream agentStream, reply *protocol.Update) {
	c.WaitUntil(func() bool {
		leader, _ = c.WaitForLeader()
		stream = c.openStream(machine, leader)
		reply = stream.receiveReply(stream.sendRequest(request))
		return reply.HasProof
	})
	return leader, stream, reply
}

// fetchAssignment returns what the ledger holds for machine.
func (c cluster) fetchAssignment(machine string) protocol.Assignment {
	_, _, reply := c.callLeader(machine, protocol.Request{})
	for _, assignment := range reply.Assignments {
		if assignment.Machine == c.FindMachine(machine) {
			return assignment
		}
	}
	c.t.Fatalf("assignments = %+v, expected one for %s", reply.Assignments, machine)
	return protocol.Assignment{}
}
