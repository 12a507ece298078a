package protocolsim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"lumen/internal/clock"
	"lumen/internal/consensus"
	"lumen/internal/feed"
	"lumen/internal/protocol"
)

// This file holds every path between two processes. Each passes its messages through the wire format.

func (s *simulation) sendRaftMessage(sender *node, message consensus.Message) {
	recipient, sendTime := s.nodes[message.GetRecipient()-1], s.now
	s.sendMessage(sender.process, recipient.host, func(now clock.Instant) {
		s.noteRaftDelivery(sendTime)
		recipient.core.Step(now, requireValue(message.RoundTrip()))
	}, nil)
}

// sendWitnessRequest models a call: only the process that made it can get the reply.
func (s *simulation) sendWitnessRequest(sender *node, request consensus.WitnessRequest) {
	caller, witness := sender.process, s.machines[request.Machine]
	s.sendMessage(caller, witness.host, func(clock.Instant) {
		reply := witness.witnessState.AnswerRequest(request.RoundTrip())
		witness.witnessState = reply.State
		s.sendMessage(witness.process, sender.host, func(now clock.Instant) {
			if caller.isRunning() {
				sender.core.StepWitnessReply(now, reply.RoundTrip(request))
			}
		}, nil)
	}, nil)
}

// sendRequest sends an agent's request. Its upstreams are the ledger nodes, in order.
func (s *simulation) sendRequest(sender *machine, destination feed.UpstreamIndex, request *protocol.Request) {
	client, encoded := sender.process, copyThroughBytes(request.Encode())
	for index, recipient := range s.nodes {
		upstream := feed.UpstreamIndex(index)
		if destination != feed.AllUpstreams && destination != upstream {
			continue
		}
		s.sendMessage(client, recipient.host, func(now clock.Instant) {
			decoded := requireValue(protocol.DecodeRequest(encoded, len(s.machines)))
			requireSuccess(recipient.replica.Receive(now, s.openStream(recipient, upstream, client), decoded))
		}, func(now clock.Instant) {
			s.receiveUpdate(sender, now, upstream, &protocol.Update{IsUnavailable: true})
		})
	}
}

// sendUpdate sends an update from the process that recipient knows as upstream.
func (s *simulation) sendUpdate(sender *process, upstream feed.UpstreamIndex, recipient *machine, update *protocol.Update) {
	encoded := copyThroughBytes(update.Encode())
	s.sendMessage(sender, recipient.host, func(now clock.Instant) {
		s.receiveUpdate(recipient, now, upstream, requireValue(protocol.DecodeUpdate(encoded)))
	}, nil)
}

// stream is an upstream's end of the connection from one agent process.
type stream struct {
	client     *process
	subscriber *feed.Subscriber
}

// openStream returns the subscriber of client. The stream of an agent that has ended stays open until
// some new stream replaces it, and its updates reach the machine's next agent.
func (s *simulation) openStream(server *node, upstream feed.UpstreamIndex, client *process) *feed.Subscriber {
	if index := slices.IndexFunc(server.streams, func(open stream) bool { return open.client == client }); index >= 0 {
		return server.streams[index].subscriber
	}
	publisher, recipient := server.replica.Publisher(), client.host.machine
	if index := slices.IndexFunc(server.streams, func(open stream) bool { return !open.client.isRunning() }); index >= 0 {
		publisher.Unsubscribe(server.streams[index].subscriber)
		server.streams = slices.Delete(server.streams, index, index+1)
	}
	subscriber := publisher.Subscribe(recipient.id, func(update *protocol.Update) { s.sendUpdate(server.process, upstream, recipient, update) })
	server.streams = append(server.streams, stream{client, subscriber})
	return subscriber
}

func copyThroughBytes[Message proto.Message](message Message) Message {
	copied := message.ProtoReflect().New().Interface()
	requireSuccess(proto.Unmarshal(requireValue(proto.Marshal(message)), copied))
	return copied.(Message)
}
