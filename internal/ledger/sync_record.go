package ledger

import (
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// SyncAction is the Event.Action of a plan version that lumen sync made. Only ListPlanVersions has such events,
// which would displace the operators' from Events within days.
const SyncAction = "sync"

// SyncRecord is what the ledger stores for lumen sync. No grant depends on it. Its times are ledger times, and 0 means
// never. Its slices are never modified, so copies may share them.
type SyncRecord struct {
	Report SyncReport
	// ConfirmationTime is when the active plan was last known to match the scheduler.
	ConfirmationTime time.Duration
	// Peaks holds the largest sizes that the plan had before the sync's recent changes, oldest first.
	Peaks []SizePeak
	// OverallPeak is the largest size since an operator last chose or approved one. It is zero before Version3.
	OverallPeak SizePeak
	Hold        RemovalHold
}

// SyncReport is the latest report of the sync. client.SyncReport documents the fields.
type SyncReport struct {
	Time, Interval                             time.Duration
	Problem                                    string
	SetAside                                   []string
	SetAsideCount, UnplacedCount, PendingCount uint32
	IsDeferred                                 bool
}

// SizePeak is the largest size of the plan in a period that ended at Time.
type SizePeak struct {
	Time time.Duration
	Size plan.Size
}

// RemovalHold is a change that removes too much to be applied without an operator. The zero value means none.
type RemovalHold struct {
	ID region.LedgerIndex
	// PlanVersion is the version that the change would replace. The hold ends with it.
	PlanVersion plan.Version
	Summary     string
	Size        plan.Size // of the plan after the change, when it got this ID
	IsApproved  bool
	// Scope is sorted, and has 2×ID for each service and 2×ID+1 for each machine that the change reduced then.
	// Bit 31 marks the loss of a service's edges. It is empty before Version3.
	Scope []uint32
}

// SyncUpdate replaces the SyncRecord. Event is recorded if it has an Action.
type SyncUpdate struct {
	Record SyncRecord
	Event  Event
	// FreesIdleWatts applies presumeRemovedMachinesOff.
	FreesIdleWatts bool
}

// SyncRecord returns the record of lumen sync.
func (s *State) SyncRecord() SyncRecord { return s.sync }

func (s *State) applySyncUpdate(update SyncUpdate) {
	if _, isRepeat := s.FindEvent(update.Event.RequestID); isRepeat && s.HasRules(Version3) {
		return
	}
	s.sync = update.Record
	if !s.HasRules(Version3) {
		s.sync.Hold.Scope, s.sync.OverallPeak = nil, SizePeak{}
	}
	if update.Event.Action != "" {
		s.recordEvent(update.Event)
	}
	if update.FreesIdleWatts && s.HasRules(Version4) {
		s.presumeRemovedMachinesOff()
	}
}

func encodeSyncRecord(r SyncRecord) *lumenpb.SyncRecord {
	var overallPeak *lumenpb.SyncRecord_Peak
	if r.OverallPeak != (SizePeak{}) {
		overallPeak = encodeSizePeak(r.OverallPeak)
	}
	return &lumenpb.SyncRecord{
		Report: &lumenpb.SyncRecord_Report{
			Time: int64(r.Report.Time), Interval: int64(r.Report.Interval), Problem: r.Report.Problem, SetAside: r.Report.SetAside,
			SetAsideCount: r.Report.SetAsideCount, UnplacedCount: r.Report.UnplacedCount, PendingCount: r.Report.PendingCount, IsDeferred: r.Report.IsDeferred,
		},
		ConfirmationTime: int64(r.ConfirmationTime),
		Peaks:            column.Map(r.Peaks, encodeSizePeak),
		OverallPeak:      overallPeak,
		Hold: &lumenpb.SyncRecord_Hold{
			Id: uint64(r.Hold.ID), PlanVersion: uint32(r.Hold.PlanVersion), Summary: r.Hold.Summary, Size: column.Convert[uint32](r.Hold.Size[:]), IsApproved: r.Hold.IsApproved,
			Scope: r.Hold.Scope,
		},
	}
}

func decodeSyncRecord(message *lumenpb.SyncRecord) SyncRecord {
	report, hold := message.GetReport(), message.GetHold()
	return SyncRecord{
		Report: SyncReport{
			time.Duration(report.GetTime()), time.Duration(report.GetInterval()), report.GetProblem(), report.GetSetAside(),
			report.GetSetAsideCount(), report.GetUnplacedCount(), report.GetPendingCount(), report.GetIsDeferred(),
		},
		ConfirmationTime: time.Duration(message.GetConfirmationTime()),
		Peaks:            column.Map(message.GetPeaks(), decodeSizePeak),
		OverallPeak:      decodeSizePeak(message.GetOverallPeak()),
		Hold:             RemovalHold{region.LedgerIndex(hold.GetId()), plan.Version(hold.GetPlanVersion()), hold.GetSummary(), decodePlanSize(hold.GetSize()), hold.GetIsApproved(), hold.GetScope()},
	}
}

func encodeSizePeak(peak SizePeak) *lumenpb.SyncRecord_Peak {
	return &lumenpb.SyncRecord_Peak{Time: int64(peak.Time), Size: column.Convert[uint32](peak.Size[:])}
}

func decodeSizePeak(peak *lumenpb.SyncRecord_Peak) SizePeak {
	return SizePeak{time.Duration(peak.GetTime()), decodePlanSize(peak.GetSize())}
}

func decodePlanSize(counts []uint32) (size plan.Size) {
	copy(size[:], column.Convert[int32](counts))
	return size
}

func encodeSyncUpdate(update SyncUpdate) *lumenpb.SyncUpdate {
	return &lumenpb.SyncUpdate{Record: encodeSyncRecord(update.Record), Event: encodeEvent(update.Event), FreesIdleWatts: update.FreesIdleWatts}
}

func decodeSyncUpdate(message *lumenpb.SyncUpdate) SyncUpdate {
	return SyncUpdate{decodeSyncRecord(message.Record), decodeEvent(message.Event), message.FreesIdleWatts}
}
