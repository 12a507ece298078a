package protocolsim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/link"
	"lumen.example/lumen.git/internal/feed/protocol"
)

// This file holds every path between two processes. Each passes its messages through the wire format.

func (s *simulation) sendRaftMessage(sender *node, message consensus.Message) {
	recipient, sendTime := s.nodes[message.GetRecipient()-1], s.now
	s.sendMessage(sender.process, recipient.host, proto.Size(message.Raft), func(now clock.Instant) {
		s.noteRaftDelivery(sendTime)
		recipient.core.Step(now, requireValue(message.RoundTrip()))
	}, nil)
}

// sendWitnessRequest models a call: only the process that made it can get the reply.
func (s *simulation) sendWitnessRequest(sender *node, request consensus.WitnessRequest) {
	caller, witness := sender.process, s.machines[request.Machine]
	s.sendMessage(caller, witness.host, witnessMessageBytes, func(now clock.Instant) {
		reply, isAnswered := s.answerWitnessRequest(witness, now, request.RoundTrip())
		if !isAnswered {
			return
		}
		s.sendMessage(witness.process, sender.host, witnessMessageBytes, func(now clock.Instant) {
			if caller.isRunning() {
				sender.core.StepWitnessReply(now, reply.RoundTrip(request))
			}
		}, nil)
	}, nil)
}

// upstream is a ledger node or a relay. getEndpoint returns that of the host's present process.
type upstream struct {
	host        *host
	getEndpoint func() (link.Receiver, *[]stream)
}

// subscriberRole is the agent or the relay of a machine.
type subscriberRole struct {
	upstreams     []upstream
	receiveUpdate func(now clock.Instant, from feed.UpstreamIndex, update *protocol.Update)
	dials         *feed.DialPolicy
	connections   []connection // by upstream
}

type connection struct {
	feed.Connection
	handshakeEnd, keptTime clock.Instant
}

func (s *simulation) newSubscriberRole(candidates []region.MachineID, dialDelay time.Duration, receiveUpdate func(clock.Instant, feed.UpstreamIndex, *protocol.Update)) *subscriberRole {
	upstreams, topology := s.listUpstreams(candidates), feed.Topology{RelayCount: len(candidates), NodeCount: len(s.nodes)}
	return &subscriberRole{upstreams, receiveUpdate, feed.NewDialPolicy(topology, dialDelay, s.random.Uint64()), make([]connection, len(upstreams))}
}

// chooseRecipients applies the dial policy. A connection lasts from a request until its peer is found gone or cut off, or it has been idle too long.
func (s *simulation) chooseRecipients(client *process, role *subscriberRole, route feed.Route) feed.UpstreamSet {
	recipients := role.dials.ChooseRecipients(s.readClock(client.host), route, func(index feed.UpstreamIndex) feed.Connection { return role.connections[index].Connection })
	if recipients != route.Send {
		s.result.Counts["postponed dial"]++
	}
	for index, peer := range role.upstreams {
		connection := &role.connections[index]
		if route.Keep.Contains(feed.UpstreamIndex(index)) {
			connection.keptTime = s.now
		}
		switch {
		case !recipients.Contains(feed.UpstreamIndex(index)):
			connection.IsConnected = connection.IsConnected && s.now.Sub(connection.keptTime) < feed.IdleTimeout
		case peer.host.process == nil || client.host.blockCounts[peer.host]+peer.host.blockCounts[client.host] > 0:
			connection.Connection = feed.Connection{HasFailed: true}
		case !connection.IsConnected:
			connection.Connection = feed.Connection{HasFailed: connection.HasFailed, IsConnected: true}
			connection.handshakeEnd = s.now.Add(s.computeHandshakeDelay(client.host, peer.host))
		}
	}
	return recipients
}

func (s *simulation) listUpstreams(candidates []region.MachineID) (upstreams []upstream) {
	for _, id := range candidates {
		if int(id) >= len(s.machines) { // a plan change has added it, and it never boots
			upstreams = append(upstreams, upstream{host: &host{}})
			continue
		}
		m := s.machines[id]
		upstreams = append(upstreams, upstream{m.host, func() (link.Receiver, *[]stream) { return m.relay, &m.streams }})
	}
	for _, n := range s.nodes {
		upstreams = append(upstreams, upstream{n.host, func() (link.Receiver, *[]stream) { return n.replica, &n.streams }})
	}
	return upstreams
}

func (s *simulation) sendRequest(client *process, role *subscriberRole, route feed.Route, request *protocol.Request) {
	if request == nil {
		return
	}
	sendTime, recipients := s.now, s.chooseRecipients(client, role, route)
	for i, recipient := range role.upstreams {
		index := feed.UpstreamIndex(i)
		if !recipients.Contains(index) {
			continue
		}
		encoded := copyThroughBytes(route.AdaptRequest(index, request).Encode())
		if s.hasFormerBuild(request.Probe.Nonce) {
			s.result.Counts["request of the former build"]++
			encoded.ViewForm = 0
		}
		receiveUpdate := func(now clock.Instant, update *protocol.Update) {
			for i := range update.Assignments {
				if s.hasFormerBuild(request.Probe.Nonce) {
					update.Assignments[i].Advisories = nil
				}
			}
			connection := &role.connections[index]
			connection.HasUpdate, connection.HasHeardLeader = connection.IsConnected, connection.HasHeardLeader || update.HasLeader
			// A reply to an earlier agent of the machine reaches the present one, if that has the same upstreams.
			if m := client.host.machine; !s.settings.hasPlanChanges || role == m.agentRole || role == m.relayRole {
				role.receiveUpdate(now, index, update)
			}
		}
		sendUpdate := func(update *protocol.Update) {
			encoded := copyThroughBytes(update.Encode())
			s.sendMessage(recipient.host.process, client.host, proto.Size(encoded), func(now clock.Instant) {
				receiveUpdate(now, requireValue(protocol.DecodeUpdate(encoded)))
			}, nil)
		}
		s.sendAfterHandshake(&role.connections[index], client, recipient.host, proto.Size(encoded), func(now clock.Instant) {
			if m := recipient.host.machine; m != nil && m.relay == nil {
				sendUpdate(&protocol.Update{IsUnavailable: true})
				return
			}
			s.noteRequestDelivery(sendTime)
			receiver, streams := recipient.getEndpoint()
			decoded, err := protocol.DecodeRequest(encoded, receiver.Publisher().Plan())
			if err == nil {
				err = receiver.ReceiveRequest(now, openStream(receiver.Publisher(), streams, client, role, sendUpdate), decoded)
			}
			if err != nil && request.Interest.Plan != receiver.Publisher().Plan().Revision {
				sendUpdate(&protocol.Update{IsUnavailable: true})
			} else {
				requireSuccess(err)
			}
		}, func(now clock.Instant) {
			receiveUpdate(now, &protocol.Update{IsUnavailable: true})
		})
	}
}

// hasFormerBuild reports whether an agent or a relay has the feed of b72c9077. Its view never gets the confirmed machines,
// so a relay cannot send them either.
func (s *simulation) hasFormerBuild(nonce region.Nonce) bool {
	return s.settings.hasTwoBuilds && nonce&2 != 0
}

func (s *simulation) sendAfterHandshake(connection *connection, client *process, recipient *host, byteCount int, receive, refused input) {
	send := func(clock.Instant) { s.sendMessage(client, recipient, byteCount, receive, refused) }
	if s.now < connection.handshakeEnd {
		s.scheduleInput(client, connection.handshakeEnd.Sub(s.now), send)
	} else {
		send(s.now)
	}
}

// stream is an upstream's end of the connection from one role of one agent process.
type stream struct {
	client     *process
	role       *subscriberRole
	subscriber *feed.Subscriber
}

// openStream returns the subscriber of client. The stream of an agent that has ended stays open until
// some new stream replaces it, and its updates reach the machine's next agent.
func openStream(publisher *feed.Publisher, streams *[]stream, client *process, role *subscriberRole, send func(*protocol.Update)) *feed.Subscriber {
	open := *streams
	if index := slices.IndexFunc(open, func(other stream) bool { return other.role == role }); index >= 0 {
		return open[index].subscriber
	}
	if index := slices.IndexFunc(open, func(other stream) bool { return !other.client.isRunning() }); index >= 0 {
		publisher.Unsubscribe(open[index].subscriber)
		open = slices.Delete(open, index, index+1)
	}
	subscriber := feed.NewSubscriber(client.host.machine.id, send)
	*streams = append(open, stream{client, role, subscriber})
	return subscriber
}

func copyThroughBytes[Message proto.Message](message Message) Message {
	copied := message.ProtoReflect().New().Interface()
	requireSuccess(proto.Unmarshal(requireValue(proto.Marshal(message)), copied))
	return copied.(Message)
}
