package scheduler

import "lumen.example/lumen.git/internal/base/tuning"

var (
	surplusDelay      = tuning.GetValue("SURPDELAY", 0)
	surplusOrder      = tuning.GetValue("SURPORDER", 0)
	slackFactor       = tuning.GetValue("SLACK", 1.5)
	untriedFactor     = tuning.GetValue("UNTRIED", 2)
	maxSmallSeconds   = tuning.GetValue("SMALL", 0.15)
	minPostponedCount = int32(tuning.GetValue("MINPOST", 32))
	pathWeight        = tuning.GetValue("PATHW", 4)
	surplusRatio      = tuning.GetValue("SURPLUS", 0.009)
	maxSurplusRatio   = 1 / tuning.GetValue("MAXSURP", 15)
	completeWeight    = tuning.GetValue("CW", 0.15)
	congestionRatio   = tuning.GetValue("CONG", 0.8)
	withholdingFactor = tuning.GetValue("WFACTOR", 1.3)
	withholding       = tuning.GetValue("WITH", 0)
	withholdsQuotas   = tuning.GetValue("WITHQ", 0) > 0
	avoidsPool        = tuning.GetValue("AVOID", 0) > 0
	avoidSlack        = tuning.GetValue("ASLACK", 1.5)
	leanFactor        = tuning.GetValue("LEAN", 0)
	slackSeconds      = tuning.GetValue("SLACKS", 0)
	gateWeight        = tuning.GetValue("GATEW", 0)
	holdsSurplus      = tuning.GetValue("SURPHOLD", 0) > 0
	wideFactor        = tuning.GetValue("WIDE", 0)
	wideSeconds       = tuning.GetValue("WIDES", 1)
	preparesAhead     = tuning.GetValue("AHEAD", 0)
	preparesOnAll     = tuning.GetValue("PREPMACH", 0) > 0
	skipsSurplus      = tuning.GetValue("PREPSKIP", 0) > 0
	keptDivisor       = int64(tuning.GetValue("KEPT", 10))
	sampleSeconds     = tuning.GetValue("SAMPLES", 0.15)
)
