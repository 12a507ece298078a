package protocol

import (
	"errors"
	"fmt"
	"time"

	"lumen/internal/clock"
	"lumen/internal/column"
	"lumen/internal/ledger"
	"lumen/internal/lumenpb"
	"lumen/internal/readyset"
	"lumen/internal/region"
)

// Encode converts the request to its wire form.
func (r *Request) Encode() *lumenpb.FeedRequest {
	message := &lumenpb.FeedRequest{
		ProbeNonce:    uint64(r.Probe.Nonce),
		ProbeSendTime: int64(r.Probe.SendTime),
		ViewIndex:     uint64(r.ViewIndex),
		NeedsReply:    r.NeedsReply,
		Reports:       &lumenpb.Reports{},
		Registrations: ledger.EncodeRegistrations(r.Registrations),
	}
	for i := range r.Heartbeats {
		ledger.AppendReport(message.Reports, &r.Heartbeats[i].Report)
		message.ViewIndexes = append(message.ViewIndexes, uint64(r.Heartbeats[i].ViewIndex))
	}
	return message
}

// DecodeRequest reverses Request.Encode for a plan with machineCount machines.
func DecodeRequest(message *lumenpb.FeedRequest, machineCount int) (*Request, error) {
	registrations, registrationErr := ledger.DecodeRegistrations(message.Registrations, machineCount)
	reports, reportErr := ledger.DecodeReports(message.Reports, machineCount)
	if err := errors.Join(registrationErr, reportErr); err != nil {
		return nil, err
	}
	if len(reports) != len(message.ViewIndexes) {
		return nil, fmt.Errorf("decode request: %d reports with %d view indexes", len(reports), len(message.ViewIndexes))
	}
	request := &Request{
		Probe:         Probe{region.Nonce(message.ProbeNonce), clock.Instant(message.ProbeSendTime)},
		ViewIndex:     region.LedgerIndex(message.ViewIndex),
		NeedsReply:    message.NeedsReply,
		Registrations: registrations,
	}
	for i, report := range reports {
		request.Heartbeats = append(request.Heartbeats, Heartbeat{report, region.LedgerIndex(message.ViewIndexes[i])})
	}
	return request, nil
}

// Encode converts the update to its wire form.
func (u *Update) Encode() *lumenpb.FeedUpdate {
	return &lumenpb.FeedUpdate{
		IsUnavailable: u.IsUnavailable,
		FromIndex:     uint64(u.Delta.FromIndex),
		Index:         uint64(u.Delta.Index),
		Records:       encodeChanges(u.Delta.Records),
		Confirmations: encodeChanges(u.Delta.Confirmations),
		Assignments:   column.Map(u.Assignments, encodeAssignment),
		ProbeNonce:    uint64(u.Probe.Nonce),
		ProbeSendTime: int64(u.Probe.SendTime),
		HasProof:      u.HasProof,
		ProofAgeNs:    int64(u.ProofAge),
	}
}

// DecodeUpdate reverses Update.Encode. The view and the agent check its IDs against their plan.
func DecodeUpdate(message *lumenpb.FeedUpdate) (*Update, error) {
	update := &Update{
		IsUnavailable: message.IsUnavailable,
		Delta: readyset.Delta{
			FromIndex:     region.LedgerIndex(message.FromIndex),
			Index:         region.LedgerIndex(message.Index),
			Records:       decodeChanges[region.InstanceID](message.Records),
			Confirmations: decodeChanges[region.MachineID](message.Confirmations),
		},
		Probe:    Probe{region.Nonce(message.ProbeNonce), clock.Instant(message.ProbeSendTime)},
		HasProof: message.HasProof && message.ProofAgeNs >= 0,
		ProofAge: time.Duration(message.ProofAgeNs),
	}
	for _, encoded := range message.Assignments {
		if len(encoded.GrantInstances) != len(encoded.GrantGenerations) {
			return nil, fmt.Errorf("decode update: %d grants with %d generations", len(encoded.GrantInstances), len(encoded.GrantGenerations))
		}
		update.Assignments = append(update.Assignments, decodeAssignment(encoded))
	}
	return update, nil
}

func encodeChanges[ID ~uint32](changes readyset.Changes[ID]) *lumenpb.FeedUpdate_Changes {
	if len(changes.Words)+len(changes.Added)+len(changes.Removed) == 0 {
		return nil
	}
	return &lumenpb.FeedUpdate_Changes{
		Words: changes.Words, Added: column.Convert[uint32](changes.Added), Removed: column.Convert[uint32](changes.Removed),
	}
}

func decodeChanges[ID ~uint32](message *lumenpb.FeedUpdate_Changes) readyset.Changes[ID] {
	return readyset.Changes[ID]{
		Words: message.GetWords(), Added: column.Convert[ID](message.GetAdded()), Removed: column.Convert[ID](message.GetRemoved()),
	}
}

func encodeAssignment(assignment Assignment) *lumenpb.FeedUpdate_Assignment {
	return &lumenpb.FeedUpdate_Assignment{
		Machine:          uint32(assignment.Machine),
		Registration:     uint64(assignment.Registration),
		Nonce:            uint64(assignment.Nonce),
		Sequence:         uint64(assignment.Sequence),
		GrantInstances:   column.Map(assignment.Grants, func(g region.Grant) uint32 { return uint32(g.Instance) }),
		GrantGenerations: column.Map(assignment.Grants, func(g region.Grant) uint32 { return uint32(g.Generation) }),
	}
}

func decodeAssignment(message *lumenpb.FeedUpdate_Assignment) Assignment {
	assignment := Assignment{
		Machine:      region.MachineID(message.Machine),
		Registration: region.LedgerIndex(message.Registration),
		Nonce:        region.Nonce(message.Nonce),
		Sequence:     region.Sequence(message.Sequence),
	}
	for i, instance := range message.GrantInstances {
		assignment.Grants = append(assignment.Grants,
			region.Grant{Instance: region.InstanceID(instance), Generation: region.Generation(message.GrantGenerations[i])})
	}
	return assignment
}
