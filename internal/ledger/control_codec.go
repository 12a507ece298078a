package ledger

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

func encodeAttribution(a Attribution) *lumenpb.Attribution {
	return &lumenpb.Attribution{RequestId: string(a.RequestID), Actor: a.Actor, Reason: a.Reason, UnixMs: a.UnixMilliseconds, RequestDigest: a.RequestDigest}
}

func decodeAttribution(message *lumenpb.Attribution) Attribution {
	return Attribution{RequestID(message.GetRequestId()), message.GetActor(), message.GetReason(), message.GetUnixMs(), message.GetRequestDigest()}
}

func encodeControl(c Control) *lumenpb.Control {
	return &lumenpb.Control{
		Action: uint32(c.Action), TargetKind: uint32(c.Target.Kind), TargetId: c.Target.ID, Attribution: encodeAttribution(c.Attribution),
		Detail: c.Detail, BudgetMilliwatts: int64(c.Budget), Dependency: uint32(c.Dependency), ObservedIndex: uint64(c.ObservedIndex),
		KeepsDependents: c.KeepsDependents, IsForced: c.IsForced, IncludesHandedOver: c.IncludesHandedOver, MinReady: uint32(c.MinReady),
		IsAutomatic: c.IsAutomatic, ReleasesPower: c.ReleasesPower, HoldsAsRetired: c.HoldsAsRetired, Inferences: uint32(c.Inferences),
	}
}

func decodeControl(message *lumenpb.Control) Control {
	return Control{
		Action: Action(message.Action), Target: target.Target{Kind: target.Kind(message.TargetKind), ID: message.TargetId},
		Attribution: decodeAttribution(message.Attribution), Detail: message.Detail, Budget: region.Milliwatts(message.BudgetMilliwatts),
		Dependency: region.ServiceID(message.Dependency), ObservedIndex: region.LedgerIndex(message.ObservedIndex),
		KeepsDependents: message.KeepsDependents, IsForced: message.IsForced, IncludesHandedOver: message.IncludesHandedOver, MinReady: int(message.MinReady),
		IsAutomatic: message.IsAutomatic, ReleasesPower: message.ReleasesPower, HoldsAsRetired: message.HoldsAsRetired, Inferences: Inferences(message.Inferences),
	}
}

func (c Control) isWithin(compiled *plan.Plan) bool {
	return int(c.Action) < len(actionRules) && slices.Contains(c.Action.ListTargetKinds(), c.Target.Kind) && c.Target.IsWithin(compiled) &&
		(c.Action != ActionWaive || int(c.Dependency) < len(compiled.Services))
}

func encodeEvent(e Event) *lumenpb.LedgerEvent {
	return &lumenpb.LedgerEvent{
		Index: uint64(e.Index), LedgerTime: int64(e.Time), Action: e.Action, Target: e.Target, Detail: e.Detail,
		Attribution: encodeAttribution(e.Attribution),
	}
}

func decodeEvent(message *lumenpb.LedgerEvent) Event {
	moment := Moment{region.LedgerIndex(message.GetIndex()), time.Duration(message.GetLedgerTime())}
	return Event{moment, message.GetAction(), message.GetTarget(), message.GetDetail(), decodeAttribution(message.GetAttribution())}
}
