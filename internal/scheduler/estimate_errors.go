package scheduler

import "math"

const (
	// priorErrorSigma is the assumed standard deviation of the logarithm of a first start's duration over its estimate.
	// It weighs as much as priorErrorCount services.
	priorErrorSigma, priorErrorCount = 0.5, 8.0
	// minErrorSigma keeps a region of exact estimates from making every delay evidence.
	minErrorSigma = 0.4
	// The predicted logarithm of the ratio is at least minSlope times the rivalry. Where most services need far less than
	// their estimates, as with the default, that says nothing against one that needs all of it.
	minSlope = -0.16
	// A sample is clamped. An estimate that is far too long says nothing about those that are too short, and
	// an overload must not hide the next one.
	minLogError, maxErrorScore = -1.5, 2.5
	// maxErrorWeight is the number of services after which earlier samples fade.
	maxErrorWeight = 1000
	// maxRivalCount bounds the effect of the number of starts, since few distributions have so long a lower tail.
	maxRivalCount = 2000
)

// logNormal is the distribution of a duration in seconds.
type logNormal struct{ median, sigma float64 }

// computeSurprise returns -ln P(duration > seconds).
func (d logNormal) computeSurprise(seconds float64) float64 {
	const minScore, maxExactScore = -2.5, 20
	switch score := math.Log(max(0, seconds)/d.median) / d.sigma; {
	case score > maxExactScore: // Erfc underflows soon after
		return score*score/2 + math.Log(score*math.Sqrt(2*math.Pi))
	case score > minScore:
		return -math.Log(math.Erfc(score/math.Sqrt2) / 2)
	default:
		return 0
	}
}

// estimateErrors learns how long the region's services take to their first ready instance, relative to their expected
// durations. The first of many starts is earlier than the first of few, so it fits a line over computeRivalry.
type estimateErrors struct {
	weight, sumX, sumY, sumXX, sumXY, sumYY float64
	// typicalRatio is a little above the median for a single start.
	typicalRatio float64
}

func newEstimateErrors() estimateErrors {
	var e estimateErrors
	for _, rivalry := range []float64{0, computeRivalry(maxRivalCount)} {
		e.addPoint(rivalry, +priorErrorSigma, priorErrorCount/4)
		e.addPoint(rivalry, -priorErrorSigma, priorErrorCount/4)
	}
	return e
}

// computeRivalry is about how many standard deviations the fastest of startCount starts is ahead of their median.
func computeRivalry(startCount int32) float64 {
	return math.Sqrt(2 * math.Log(float64(min(max(1, startCount), maxRivalCount))))
}

// addSample takes the ratio of the duration of the fastest of startCount starts to the expected one.
func (e *estimateErrors) addSample(ratio float64, startCount int32) {
	if fade := maxErrorWeight / e.weight; fade < 1 {
		*e = estimateErrors{fade * e.weight, fade * e.sumX, fade * e.sumY, fade * e.sumXX, fade * e.sumXY, fade * e.sumYY, 0}
	}
	predicted := e.predictFirstStart(1, startCount)
	center := math.Log(predicted.median)
	e.addPoint(computeRivalry(startCount), min(max(math.Log(ratio), center-maxErrorScore*predicted.sigma, minLogError), center+maxErrorScore*predicted.sigma), 1)
}

func (e *estimateErrors) addPoint(x, y, weight float64) {
	*e = estimateErrors{e.weight + weight, e.sumX + weight*x, e.sumY + weight*y, e.sumXX + weight*x*x, e.sumXY + weight*x*y, e.sumYY + weight*y*y, 0}
	single := e.predictFirstStart(1, 1)
	e.typicalRatio = single.median * math.Exp(single.sigma*(0.1-3/math.Sqrt(e.weight)))
}

// predictFirstStart returns the distribution of the fastest of startCount starts.
func (e *estimateErrors) predictFirstStart(expectedSeconds float64, startCount int32) logNormal {
	meanX, meanY := e.sumX/e.weight, e.sumY/e.weight
	covariance := e.sumXY/e.weight - meanX*meanY
	slope := min(0, covariance/(e.sumXX/e.weight-meanX*meanX))
	sigma := math.Sqrt(max(minErrorSigma*minErrorSigma, e.sumYY/e.weight-meanY*meanY-slope*covariance))
	// An error of the fit is common to all services, whose evidence is added up. The margin is three standard errors.
	rivalry, margin := computeRivalry(startCount), 3*sigma/math.Sqrt(e.weight)
	return logNormal{expectedSeconds * math.Exp(max(meanY+slope*(rivalry-meanX)+margin, minSlope*rivalry)), sigma}
}
