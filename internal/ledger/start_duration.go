package ledger

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// StartDuration is the mean time from grant to ready record in a service's last cold start. It affects
// the order of starts, never safety.
type StartDuration struct {
	Service region.ServiceID
	// Estimate is the start_estimate at that time. A plan with another one voids the record.
	Estimate, Mean time.Duration
}

// durationTable is indexed by service. It grows on demand, because a plan change adds services.
type durationTable []StartDuration

func (t durationTable) addRecords(durations []StartDuration) durationTable {
	for _, duration := range durations {
		t = append(t, make(durationTable, max(0, int(duration.Service)+1-len(t)))...)
		t[duration.Service] = duration
	}
	return t
}

// HasRecordedDuration reports whether a record replaces the start_estimate of a service.
func (s *State) HasRecordedDuration(id region.ServiceID) bool {
	return int(id) < len(s.durations) && s.durations[id].Mean > 0 && s.durations[id].Estimate == s.plan.Services[id].StartEstimate
}

// GetExpectedDuration returns the recorded duration of a service's starts, or else its start_estimate.
func (s *State) GetExpectedDuration(id region.ServiceID) time.Duration {
	if s.HasRecordedDuration(id) {
		return s.durations[id].Mean
	}
	return s.plan.Services[id].StartEstimate
}

// ListDurations returns a copy of all recorded durations, void ones included.
func (r *records) ListDurations() []StartDuration {
	return slices.DeleteFunc(slices.Clone(r.durations), func(duration StartDuration) bool { return duration.Mean == 0 })
}

func encodeDurations(durations []StartDuration) *lumenpb.StartDurations {
	if len(durations) == 0 {
		return nil
	}
	return &lumenpb.StartDurations{
		Services:  column.Map(durations, func(d StartDuration) uint32 { return uint32(d.Service) }),
		Estimates: column.Map(durations, func(d StartDuration) int64 { return int64(d.Estimate) }),
		Means:     column.Map(durations, func(d StartDuration) int64 { return int64(d.Mean) }),
	}
}

func decodeDurations(compiled *plan.Plan, message *lumenpb.StartDurations) (durations []StartDuration, err error) {
	services, estimates, means := message.GetServices(), message.GetEstimates(), message.GetMeans()
	if !column.HaveLength(len(services), len(estimates), len(means)) {
		return nil, errColumnLength
	}
	if !column.AreBelow(services, len(compiled.Services)) {
		return nil, errOutsidePlan
	}
	for i, service := range services {
		durations = append(durations, StartDuration{region.ServiceID(service), time.Duration(estimates[i]), time.Duration(means[i])})
	}
	return durations, nil
}
