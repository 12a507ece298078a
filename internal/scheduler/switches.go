package scheduler

import "lumen.example/lumen.git/internal/base/tuning"

var (
	stragglerFactor  = tuning.GetValue("LONG", 0)
	lateRatio        = tuning.GetValue("LONGF", 0.5)
	machineSurplus   = tuning.GetValue("MSURP", 1) > 0
	machineOrder     = tuning.GetValue("MORDER", -1)
	preparesShortest = tuning.GetValue("PSHORT", 0)
)
