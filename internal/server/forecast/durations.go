package forecast

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"gonum.org/v1/gonum/stat"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// priorCount exact values keep a few observations from deciding a distribution.
	priorCount = 5
	// minSpreadCount is the number of starts from which a service's mean is a reference for its instances.
	minSpreadCount = 8
	// overrunFactor extends a start that has outlasted every observed one.
	overrunFactor = 1.2
	// minStartSeconds keeps ratios finite.
	minStartSeconds = 0.1
)

// ratios is a sorted empirical distribution.
type ratios []float64

func newRatios(observed []float64) ratios {
	observed = append(observed, slices.Repeat([]float64{1}, priorCount)...)
	slices.Sort(observed)
	return observed
}

// drawAbove draws from the part of the distribution above minimum.
func (r ratios) drawAbove(random *rand.Rand, minimum float64) float64 {
	if minimum > 0 {
		r = r[sort.SearchFloat64s(r, minimum):]
	}
	if len(r) == 0 {
		return overrunFactor * minimum
	}
	return r[random.IntN(len(r))]
}

// durations says how true starts have differed from the estimates.
type durations struct {
	serviceRatios    ratios // of a service's mean to its start_estimate
	instanceRatios   ratios // of a start to its service's mean
	meanServiceRatio float64
}

func (o ObservedStarts) getMeanSeconds() float64 {
	return max(o.TotalSeconds/float64(o.Count), minStartSeconds)
}

func learnDurations(input Input) durations {
	var serviceRatios, instanceRatios []float64
	for id, observed := range input.Starts {
		if estimate := estimateStartSeconds(input.State, region.ServiceID(id)); observed.Count > 0 && estimate > 0 {
			serviceRatios = append(serviceRatios, observed.getMeanSeconds()/estimate)
		}
	}
	for _, sample := range input.StartSamples {
		if observed := input.Starts[sample.Service]; observed.Count >= minSpreadCount {
			instanceRatios = append(instanceRatios, float64(sample.Seconds)/observed.getMeanSeconds())
		}
	}
	learned := durations{serviceRatios: newRatios(serviceRatios), instanceRatios: newRatios(instanceRatios)}
	learned.meanServiceRatio = stat.Mean(learned.serviceRatios, nil)
	return learned
}

// BootWindowSeconds is the time without a boot after which no more are expected.
const BootWindowSeconds = 180

// predictBootSeconds returns the time within which darkCount machines will have booted at the recent
// rate, or infinity if none has booted recently.
func predictBootSeconds(bootAges []float64, darkCount int) float64 {
	recentCount := 0
	for _, age := range bootAges {
		if age < BootWindowSeconds {
			recentCount++
		}
	}
	if recentCount == 0 {
		return math.Inf(1)
	}
	return min(BootWindowSeconds*float64(darkCount)/float64(recentCount), max(slices.Max(bootAges), BootWindowSeconds))
}
