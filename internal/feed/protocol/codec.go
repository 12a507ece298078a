package protocol

import (
	"errors"
	"fmt"
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// overdueTimeUnit is that of Request.OverdueTimes on the wire.
const overdueTimeUnit = 100 * time.Millisecond

// Encode converts the request to its wire form.
func (r *Request) Encode() *lumenpb.FeedRequest {
	message := &lumenpb.FeedRequest{
		ProbeNonce:       uint64(r.Probe.Nonce),
		ProbeSendTime:    int64(r.Probe.SendTime),
		IsFromRelay:      r.IsFromRelay,
		HasDiverged:      r.HasDiverged,
		PreviousSendTime: int64(r.PreviousSendTime),
		ViewSource:       uint32(r.ViewSource),
		ViewIndex:        uint64(r.Interest.Index),
		HeldCount:        uint32(r.Interest.HeldCount),
		FollowsAll:       r.Interest.FollowsAll,
		ViewForm:         uint32(r.Interest.Form),
		FollowedOffset:   uint32(r.Interest.FollowedOffset),
		Followed:         column.Convert[uint32](r.Interest.Followed),
		NeedsReply:       r.NeedsReply,
		Reports:          ledger.EncodeReports(r.Heartbeats, func(h *Heartbeat) *ledger.Report { return &h.Report }),
		Registrations:    ledger.EncodeRegistrations(r.Registrations),
		Lookups:          encodeLookups(r.Heartbeats),
		Plan:             r.Interest.Plan.Encode(),
		NextPlan:         r.Interest.NextPlan.Encode(),
		OverdueTimes:     column.Map(r.OverdueTimes, func(overdue time.Duration) byte { return byte(min(overdue/overdueTimeUnit, math.MaxUint8)) }),
	}
	for i := range r.Heartbeats {
		message.ViewIndexes = append(message.ViewIndexes, uint64(r.Heartbeats[i].ViewIndex))
		message.AgesMs = append(message.AgesMs, uint32(r.Heartbeats[i].Age.Milliseconds()))
		if r.Heartbeats[i].HasLaunchBacklog {
			message.BacklogPositions = append(message.BacklogPositions, uint32(i))
		}
		if version := r.Heartbeats[i].StagedVersion; version != 0 {
			message.StagedVersions = append(append(message.StagedVersions, make([]uint32, i-len(message.StagedVersions))...), uint32(version))
		}
	}
	return message
}

// DecodeRequest reverses Request.Encode, and checks the IDs of machines and services.
func DecodeRequest(message *lumenpb.FeedRequest, compiled *plan.Plan) (*Request, error) {
	machineCount, serviceCount := len(compiled.Machines), len(compiled.Services)
	if !column.AreBelow(message.Followed, serviceCount) || int(message.FollowedOffset)+len(message.Followed) > serviceCount {
		return nil, fmt.Errorf("decode request: the followed services exceed the plan's %d", serviceCount)
	}
	registrations, registrationErr := ledger.DecodeRegistrations(message.Registrations, machineCount)
	reports, reportErr := ledger.DecodeReports(message.Reports, machineCount)
	if err := errors.Join(registrationErr, reportErr); err != nil {
		return nil, err
	}
	if !column.HaveLength(len(reports), len(message.ViewIndexes), len(message.AgesMs)) {
		return nil, fmt.Errorf("decode request: %d reports with %d view indexes and %d ages", len(reports), len(message.ViewIndexes), len(message.AgesMs))
	}
	if !column.AreBelow(message.BacklogPositions, len(reports)) {
		return nil, fmt.Errorf("decode request: backlog_positions exceed its %d reports", len(reports))
	}
	request := &Request{
		Probe:       Probe{region.Nonce(message.ProbeNonce), clock.Instant(message.ProbeSendTime)},
		IsFromRelay: message.IsFromRelay, HasDiverged: message.HasDiverged, ViewSource: ViewSource(message.ViewSource),
		Interest: readyset.Interest{
			Index: region.LedgerIndex(message.ViewIndex), HeldCount: int(message.HeldCount), FollowsAll: message.FollowsAll, Form: readyset.Form(min(message.ViewForm, uint32(readyset.FormRecords))),
			FollowedOffset: int(message.FollowedOffset), Followed: column.Convert[region.ServiceID](message.Followed),
			Plan: plan.DecodeRevision(message.Plan), NextPlan: plan.DecodeRevision(message.NextPlan),
		},
		NeedsReply:       message.NeedsReply,
		PreviousSendTime: clock.Instant(message.PreviousSendTime),
		OverdueTimes:     column.Map(message.OverdueTimes, func(count byte) time.Duration { return time.Duration(count) * overdueTimeUnit }),
		Registrations:    registrations,
		Heartbeats:       make([]Heartbeat, 0, len(reports)),
	}
	for i, report := range reports {
		age := time.Duration(message.AgesMs[i]) * time.Millisecond
		request.Heartbeats = append(request.Heartbeats, Heartbeat{Report: report, ViewIndex: region.LedgerIndex(message.ViewIndexes[i]), Age: age})
		if i < len(message.StagedVersions) {
			request.Heartbeats[i].StagedVersion = plan.Version(message.StagedVersions[i])
		}
	}
	for _, position := range message.BacklogPositions {
		request.Heartbeats[position].HasLaunchBacklog = true
	}
	if err := decodeLookups(message.Lookups, request.Heartbeats); err != nil {
		return nil, err
	}
	return request, nil
}

// Encode converts the update to its wire form.
func (u *Update) Encode() *lumenpb.FeedUpdate {
	message := &lumenpb.FeedUpdate{
		IsUnavailable:    u.IsUnavailable,
		IsPartial:        u.IsPartial,
		OmitsView:        u.OmitsView,
		LossTime:         int64(u.LossTime),
		IsFromFollower:   u.IsFromFollower,
		Acknowledgements: encodeAcknowledgements(u.Acknowledgements),
		CommitIndex:      uint64(u.CommitIndex),
		Plans:            u.Plans.encode(),
		TermIndex:        uint64(u.TermIndex),
		ColdStartIndex:   uint64(u.ColdStartIndex),
		PollIndex:        uint64(u.PollIndex),
		HasLeader:        u.HasLeader,
		IsLate:           u.IsLate,
		LeaderSilenceNs:  int64(u.LeaderSilence),
		NodeSilenceNs:    int64(u.NodeSilence),
		Assignments:      column.Map(u.Assignments, encodeAssignment),
		ProbeNonce:       uint64(u.Probe.Nonce),
		ProbeSendTime:    int64(u.Probe.SendTime),
		HasProof:         u.HasProof,
		ProofAgeNs:       int64(u.ProofAge),
		BurstPhaseNs:     uint32(u.BurstPhase),
	}
	if u.SharedDelta != nil {
		message.ProtoReflect().SetUnknown(u.SharedDelta.encodeField()) // Marshal copies these bytes
	} else {
		message.Delta = encodeDelta(&u.Delta)
	}
	return message
}

// DecodeUpdate reverses Update.Encode. The view and the agent check its IDs against their plan.
func DecodeUpdate(message *lumenpb.FeedUpdate) (*Update, error) {
	acknowledgements, err := decodeAcknowledgements(message)
	if err != nil {
		return nil, err
	}
	update := &Update{
		IsUnavailable:    message.IsUnavailable,
		IsPartial:        message.IsPartial,
		OmitsView:        message.OmitsView,
		LossTime:         clock.Instant(message.LossTime),
		IsFromFollower:   message.IsFromFollower,
		Acknowledgements: acknowledgements,
		CommitIndex:      region.LedgerIndex(message.CommitIndex),
		Delta:            decodeDelta(message.Delta),
		Plans:            decodePlanStatus(message.Plans),
		TermIndex:        region.LedgerIndex(message.TermIndex),
		ColdStartIndex:   region.LedgerIndex(message.ColdStartIndex),
		PollIndex:        region.LedgerIndex(message.PollIndex),
		HasLeader:        message.HasLeader && message.LeaderSilenceNs >= 0,
		IsLate:           message.IsLate,
		LeaderSilence:    time.Duration(message.LeaderSilenceNs),
		NodeSilence:      time.Duration(message.NodeSilenceNs),
		Probe:            Probe{region.Nonce(message.ProbeNonce), clock.Instant(message.ProbeSendTime)},
		HasProof:         message.HasProof && message.ProofAgeNs >= 0,
		ProofAge:         time.Duration(message.ProofAgeNs),
		BurstPhase:       time.Duration(message.BurstPhaseNs),
	}
	if len(message.PackedDelta) > 0 {
		if update.Delta, err = unpackDelta(message.PackedDelta); err != nil {
			return nil, err
		}
	}
	for _, encoded := range message.Assignments {
		if len(encoded.GrantInstances) != len(encoded.GrantGenerations) || len(encoded.StopInstances) != len(encoded.StopGenerations) ||
			len(encoded.PreemptedInstances) != len(encoded.PreemptedGenerations) || len(encoded.AdvisedInstances) != len(encoded.AdvisedGenerations) {
			return nil, fmt.Errorf("decode update: the grant or stop columns of machine %d differ in length", encoded.Machine)
		}
		completions, err := ledger.DecodeInstanceStates(encoded.Completions)
		if err != nil {
			return nil, err
		}
		assignment := decodeAssignment(encoded)
		assignment.Completions = completions
		update.Assignments = append(update.Assignments, assignment)
	}
	return update, nil
}

func encodeDelta(delta *readyset.Delta) *lumenpb.Delta {
	return &lumenpb.Delta{
		Plan:      delta.Plan.Encode(),
		FromIndex: uint64(delta.FromIndex), Index: uint64(delta.Index), HeldCount: uint32(delta.HeldCount), FollowCount: uint32(delta.FollowCount),
		Positions: delta.Positions, ChangeAges: delta.ChangeAges, Flags: delta.Flags, Lengths: delta.Lengths, Words: delta.Words, Changes: delta.Changes,
		Replacements: delta.Replacements, MinReadies: delta.MinReadies, Machines: encodeMachines(delta.Machines),
	}
}

func encodeMachines(delta *readyset.MachineDelta) *lumenpb.MachineDelta {
	if delta == nil {
		return nil
	}
	return &lumenpb.MachineDelta{ChangeAge: delta.ChangeAge, IsWhole: delta.IsWhole, Words: delta.Words, Changes: delta.Changes}
}

func decodeMachines(message *lumenpb.MachineDelta) *readyset.MachineDelta {
	if message == nil {
		return nil
	}
	return &readyset.MachineDelta{ChangeAge: message.ChangeAge, IsWhole: message.IsWhole, Words: message.Words, Changes: message.Changes}
}

func decodeDelta(message *lumenpb.Delta) readyset.Delta {
	return readyset.Delta{
		Plan:      plan.DecodeRevision(message.GetPlan()),
		FromIndex: region.LedgerIndex(message.GetFromIndex()), Index: region.LedgerIndex(message.GetIndex()),
		HeldCount: int(message.GetHeldCount()), FollowCount: int(message.GetFollowCount()),
		Positions: message.GetPositions(), ChangeAges: message.GetChangeAges(), Flags: message.GetFlags(), Lengths: message.GetLengths(),
		Words: message.GetWords(), Changes: message.GetChanges(), Replacements: message.GetReplacements(), MinReadies: message.GetMinReadies(),
		Machines: decodeMachines(message.GetMachines()),
	}
}

func encodeAssignment(assignment Assignment) *lumenpb.FeedUpdate_Assignment {
	return &lumenpb.FeedUpdate_Assignment{
		Machine:          uint32(assignment.Machine),
		IsConfirmed:      assignment.IsConfirmed,
		Registration:     uint64(assignment.Registration),
		Nonce:            uint64(assignment.Nonce),
		Sequence:         uint64(assignment.Sequence),
		Completions:      ledger.EncodeInstanceStates(assignment.Completions),
		GrantInstances:   column.Map(assignment.Grants, getInstanceColumn),
		GrantGenerations: column.Map(assignment.Grants, getGenerationColumn),
		StopInstances:    column.Map(assignment.Stops, getInstanceColumn),
		StopGenerations:  column.Map(assignment.Stops, getGenerationColumn),
		Replacements:     column.Convert[uint32](assignment.Replacements),
		HeldInstances:    column.Convert[uint32](assignment.Held),
		Owner:            uint32(assignment.Owner),
		IsFenced:         assignment.IsFenced,

		PreemptedInstances:   column.Map(assignment.Preemptions, getInstanceColumn),
		PreemptedGenerations: column.Map(assignment.Preemptions, getGenerationColumn),
		AdvisedInstances:     column.Map(assignment.Advisories, getInstanceColumn),
		AdvisedGenerations:   column.Map(assignment.Advisories, getGenerationColumn),
	}
}

func getInstanceColumn(grant region.Grant) uint32 { return uint32(grant.Instance) }

func getGenerationColumn(grant region.Grant) uint32 { return uint32(grant.Generation) }

func decodeAssignment(message *lumenpb.FeedUpdate_Assignment) Assignment {
	return Assignment{
		Machine:      region.MachineID(message.Machine),
		IsConfirmed:  message.IsConfirmed,
		Registration: region.LedgerIndex(message.Registration),
		Nonce:        region.Nonce(message.Nonce),
		Sequence:     region.Sequence(message.Sequence),
		Grants:       decodeGrants(message.GrantInstances, message.GrantGenerations),
		Stops:        decodeGrants(message.StopInstances, message.StopGenerations),
		Preemptions:  decodeGrants(message.PreemptedInstances, message.PreemptedGenerations),
		Advisories:   decodeGrants(message.AdvisedInstances, message.AdvisedGenerations),
		Replacements: column.Convert[region.InstanceID](message.Replacements),
		Held:         column.Convert[region.InstanceID](message.HeldInstances),
		Owner:        ledger.Owner(message.Owner),
		IsFenced:     message.IsFenced,
	}
}

func decodeGrants(instances, generations []uint32) (grants []region.Grant) {
	for i, instance := range instances {
		grants = append(grants, region.Grant{Instance: region.InstanceID(instance), Generation: region.Generation(generations[i])})
	}
	return grants
}
