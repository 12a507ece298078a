// Package forecast predicts the rest of a recovery from a ledger, and from the starts and boots that
// one node has seen. It is deterministic and does no I/O.
//
// It combines two times: that of the dependency graph with unlimited shared capacity, over sampled
// durations, and that in which the budgets and start limits can pass the remaining starts. A chain of
// services that each wait for their own capacity is a lower bound.
package forecast

import (
	"math"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// ServingRatio is the fraction of the startable instances that a serving region has ready.
const ServingRatio = 0.99

// overlapExponent is that of the norm which combines the two times; see journal/forecast.md.
const overlapExponent = 4.0

// ObservedStarts sums the finished starts of one service.
type ObservedStarts struct {
	Count        int
	TotalSeconds float64
}

// StartSample is one finished start.
type StartSample struct {
	Service region.ServiceID
	Seconds float32
}

// Input describes the present. All times are scenario seconds.
type Input struct {
	State        *ledger.State
	Starts       []ObservedStarts // by service
	StartSamples []StartSample
	// IgnoresRecords is set once this recovery has contradicted the recorded durations.
	IgnoresRecords bool
	// BootAges has the time since each machine's boot, where that was seen.
	BootAges []float64
	// GetAge returns the time since an instance entered its phase.
	GetAge func(region.InstanceID) float64
	// IsExcluded reports whether an instance that is not ready needs an operator to become so.
	IsExcluded func(region.InstanceID) bool
	// GetReplacements returns how many instances of min_ready replacements are expected to provide, and when the
	// last of them may begin its start. That time is negative if it has begun.
	GetReplacements func(region.ServiceID) (count int, delaySeconds float64)

	bootsAtOnce bool
}

// Prediction holds times from the present.
type Prediction struct {
	ServingSeconds, Priority0Seconds float64
	PathSeconds, DrainSeconds        float64 // the parts of ServingSeconds
	Bottleneck                       string
	// Path is the chain of services that finishes last. It is empty if nothing can start.
	Path []Step
}

// Step is one service of a path.
type Step struct {
	Service                    region.ServiceID
	StartSeconds, ReadySeconds float64
}

// Predict visits every instance once. Several goroutines call the functions of input at a time.
func Predict(input Input) *Prediction {
	m := newModel(input, input.State.Plan().SplitServices())
	var prediction *Prediction
	var drainSeconds float64
	var bottleneck string
	parallel.Run(
		func() { prediction = m.samplePaths() },
		func() { drainSeconds, bottleneck = m.queues.findDrainSeconds(m.spareCount, m.removeSurplus()) },
	)
	prediction.DrainSeconds, prediction.Bottleneck = drainSeconds, bottleneck
	if prediction.PathSeconds >= prediction.DrainSeconds {
		prediction.Bottleneck = "the dependencies"
	}
	prediction.ServingSeconds = math.Pow(
		math.Pow(prediction.PathSeconds, overlapExponent)+math.Pow(prediction.DrainSeconds, overlapExponent), 1/overlapExponent)
	if seconds := m.findSerialSeconds(); seconds > prediction.ServingSeconds {
		prediction.ServingSeconds, prediction.Bottleneck = seconds, "the budgets and start limits along the dependencies"
	}
	return prediction
}

// PredictColdStart predicts a whole recovery from the start estimates, if every machine boots at once.
func PredictColdStart(compiled *plan.Plan) *Prediction {
	return Predict(newColdStartInput(compiled))
}

func newColdStartInput(compiled *plan.Plan) Input {
	return Input{
		State: ledger.NewState(compiled), Starts: make([]ObservedStarts, len(compiled.Services)), bootsAtOnce: true,
		GetAge: func(region.InstanceID) float64 { return 0 }, IsExcluded: func(region.InstanceID) bool { return false },
		GetReplacements: func(region.ServiceID) (int, float64) { return 0, 0 },
	}
}
