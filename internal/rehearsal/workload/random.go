package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// random adds the generator's distributions to a seeded source.
type random struct{ *rand.Rand }

func (r random) drawBool(probability float64) bool { return r.Float64() < probability }

func (r random) drawUniform(minimum, maximum float64) float64 {
	return minimum + r.Float64()*(maximum-minimum)
}

// drawFactor draws from a log-normal distribution with median 1, clamped to 2.5 sigma.
func (r random) drawFactor(sigma float64) float64 {
	return math.Exp(sigma * max(-2.5, min(2.5, r.NormFloat64())))
}

// drawAround returns median times drawFactor(sigma), in whole milliseconds.
func (r random) drawAround(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * r.drawFactor(sigma)).Round(time.Millisecond)
}

// drawBetween draws uniformly from minimum to maximum, in whole seconds.
func (r random) drawBetween(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(r.Int64N(int64(maximum-minimum)+1))).Round(time.Second)
}

func drawElement[T any](r random, elements []T) T { return elements[r.IntN(len(elements))] }
