package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// WindowKey names the starts that a Window bounds: those that need Service, or with IsOwn those of Service itself.
type WindowKey struct {
	Service region.ServiceID
	IsOwn   bool
}

// Compare orders keys by service.
func (k WindowKey) Compare(other WindowKey) int {
	if k.Service != other.Service || k.IsOwn == other.IsOwn {
		return cmp.Compare(k.Service, other.Service)
	}
	if k.IsOwn {
		return +1
	}
	return -1
}

// WindowState is a step in the life cycle of a Window.
type WindowState uint8

// The numeric values are part of the entry and snapshot formats.
const (
	WindowRemoved   WindowState = iota // in a Batch, it deletes the record
	WindowDraining                     // almost nothing starts, so that a collapse can end
	WindowTesting                      // starts have resumed, and the window is removed unless one of them is faster
	WindowConfirmed                    // one was; the limit follows the durations of starts
)

var windowStateNames = [...]string{"removed", "draining", "testing", "confirmed"}

// String returns the name of the state.
func (s WindowState) String() string { return windowStateNames[s] }

// OverloadSignal is the strongest evidence behind a Window.
type OverloadSignal uint8

// The numeric values are part of the entry and snapshot formats.
const (
	SignalLateStarts OverloadSignal = iota
	SignalFailedAttempts
	SignalFailingProbes
	// SignalPrecaution bounds the starts of a large service, or those that cannot be preempted, in a region that has had an overload.
	SignalPrecaution
)

var overloadSignalNames = [...]string{"late_starts", "failed_attempts", "failing_probes", "precaution"}

// String returns the name of the signal.
func (s OverloadSignal) String() string { return overloadSignalNames[s] }

// Overload is the evidence for the latest cut of a Window.
type Overload struct {
	Signal       OverloadSignal
	Load         int           // the starts that were running or retrying
	LateCount    int           // those of them that were late or had failed
	ServiceCount int           // of the late ones
	Age          time.Duration // their mean age, in the manifest's time
	Expected     time.Duration // their mean expected duration
	Moment                     // an Index below that of RecoveryStart is from an earlier recovery
}

// String describes the evidence.
func (o Overload) String() string {
	switch o.Signal {
	case SignalFailingProbes:
		return fmt.Sprintf("its probes failed under %d starts", o.Load)
	case SignalPrecaution:
		return fmt.Sprintf("it has %d instances, and the region has had an overload", o.Load)
	case SignalFailedAttempts:
		return fmt.Sprintf("%d of %d starts, of %d services, kept failing for %v", o.LateCount, o.Load, o.ServiceCount, o.Age.Round(time.Second))
	default:
		return fmt.Sprintf("%d of %d starts, of %d services, were not ready after %v instead of %v",
			o.LateCount, o.Load, o.ServiceCount, o.Age.Round(time.Second), o.Expected.Round(time.Second))
	}
}

// Window is a bound on concurrent starts that the scheduler has inferred. Only the scheduler applies it, so it affects the
// time of a recovery, never safety. The record lets it survive failovers, plan changes and power cuts.
type Window struct {
	WindowKey
	State WindowState
	// Limit applies after the drain. Unless IsOwn, it is that for all instances of Service, and shrinks with the share that runs.
	Limit int
	// Threshold is the Limit above which it grows slowly, because a load near it has been too much.
	Threshold int
	// CutCount counts the cuts since starts were last on time. Each makes the next drain longer and deeper.
	CutCount int
	Deadline time.Duration // the ledger time at which WindowDraining or WindowTesting ends
	Overload Overload
}

// ListWindows returns the windows by ascending key. Later entries do not modify the result.
func (r *records) ListWindows() []Window { return r.windows }

func (s *State) applyWindows(windows []Window) {
	if len(windows) > 0 && s.IsInferenceEnabled(InferenceWindows) {
		s.replaceWindows(windows)
	}
}

// discardWindows lets an operator end a wrong window for good.
func (s *State) discardWindows() {
	s.replaceWindows(column.Map(s.windows, func(window Window) Window { return Window{WindowKey: window.WindowKey, Overload: window.Overload} }))
}

func (s *State) replaceWindows(windows []Window) {
	s.windows, s.changes.Windows = slices.Clone(s.windows), append(s.changes.Windows, windows...)
	for _, window := range windows {
		index, exists := slices.BinarySearchFunc(s.windows, window.WindowKey, Window.Compare)
		if exists {
			s.windows = slices.Delete(s.windows, index, index+1)
		}
		if window.State != WindowRemoved {
			s.windows = slices.Insert(s.windows, index, window)
		}
	}
}

// carryWindows returns the windows of the services that next keeps. A change of a service's declared limits discards its windows.
func (s *State) carryWindows(next *plan.Plan) []Window {
	return slices.DeleteFunc(slices.Clone(s.windows), func(window Window) bool {
		former := &s.plan.Services[window.Service]
		if !next.HasService(window.Service, former.Name) {
			return true
		}
		kept := &next.Services[window.Service]
		return kept.MaxStarts != former.MaxStarts || kept.MaxDependentStarts != former.MaxDependentStarts || kept.MaxDependentLoad != former.MaxDependentLoad
	})
}

func encodeWindow(w Window) *lumenpb.Window {
	o := w.Overload
	return &lumenpb.Window{
		Service: uint32(w.Service), IsOwn: w.IsOwn, State: uint32(w.State),
		Limit: uint32(w.Limit), Threshold: uint32(w.Threshold), CutCount: uint32(w.CutCount), Deadline: int64(w.Deadline),
		Signal: uint32(o.Signal), Load: uint32(o.Load), LateCount: uint32(o.LateCount), ServiceCount: uint32(o.ServiceCount),
		Age: int64(o.Age), Expected: int64(o.Expected), Index: uint64(o.Index), Time: int64(o.Time),
	}
}

func decodeWindows(compiled *plan.Plan, messages []*lumenpb.Window) (windows []Window, err error) {
	for _, m := range messages {
		if int(m.Service) >= len(compiled.Services) {
			return nil, errOutsidePlan
		}
		if int(m.State) >= len(windowStateNames) || int(m.Signal) >= len(overloadSignalNames) {
			return nil, fmt.Errorf("the window of service %d has the unknown state %d or signal %d", m.Service, m.State, m.Signal)
		}
		windows = append(windows, Window{
			WindowKey: WindowKey{region.ServiceID(m.Service), m.IsOwn}, State: WindowState(m.State),
			Limit: int(m.Limit), Threshold: int(m.Threshold), CutCount: int(m.CutCount), Deadline: time.Duration(m.Deadline),
			Overload: Overload{
				Signal: OverloadSignal(m.Signal), Load: int(m.Load), LateCount: int(m.LateCount), ServiceCount: int(m.ServiceCount),
				Age: time.Duration(m.Age), Expected: time.Duration(m.Expected), Moment: Moment{region.LedgerIndex(m.Index), time.Duration(m.Time)},
			},
		})
	}
	return windows, nil
}
