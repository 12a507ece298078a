package scheduler

import (
	"os"
	"strconv"
)

func readSwitch(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return fallback
}

var (
	slackFactor       = readSwitch("SLACK", 1.5)
	longFactor        = readSwitch("LONG", 1.5)
	untriedFactor     = readSwitch("UNTRIED", 2)
	maxSmallSeconds   = readSwitch("SMALL", 0.15)
	minPostponedCount = int32(readSwitch("MINPOST", 32))
	pathWeight        = readSwitch("PATHW", 4)
	surplusRatio      = readSwitch("SURPLUS", 0.009)
	finalRatio        = readSwitch("FINAL", 0.9)
	tailFactor        = readSwitch("TAIL", 2.5)
	xTimed, xUntimed  = readSwitch("RT", 0), readSwitch("RU", 2)
	xRiskMargin       = readSwitch("RM", 0)
	xPostSmall        = readSwitch("POSTSMALL", 0)
	xIdle             = readSwitch("IDLE", 0)
	xPrepForecast     = readSwitch("PREPFC", 0)
	xPrepSurplus      = readSwitch("PREPSUR", 0)
	xTailF, xTailR    = readSwitch("TAILF", 0), readSwitch("TAILR", 0.8)
	xFit              = readSwitch("FIT", 0)
	xLatest           = readSwitch("LATEST", 0)
	xLateRatio        = readSwitch("LATERATIO", 0.009)
	xQuotaSurplus     = readSwitch("QSUR", 0)
)
