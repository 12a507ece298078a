package scheduler

// Tuning holds the switches that benchmarks/tuning compares. journal/start-order.md has the results.
var Tuning = map[string]float64{}

func getTuning(name string, fallback float64) float64 {
	if value, isSet := Tuning[name]; isSet {
		return value
	}
	return fallback
}

type tuning struct {
	probe, bias, closure, lead, final, tail, marginal, surplus, slack, longSlack, weight, net, spill, small, kept float64
}

func loadTuning() tuning {
	return tuning{
		probe: getTuning("probe", 16), bias: getTuning("bias", 1), closure: getTuning("closure", 0), lead: getTuning("lead", 0),
		final: getTuning("final", 0.9), tail: getTuning("tail", 2.5), marginal: getTuning("marginal", 1), surplus: getTuning("surplus", 0.009),
		slack: getTuning("slack", 1.5), longSlack: getTuning("long", 1.5), weight: getTuning("weight", 4), net: getTuning("net", 1),
		spill: getTuning("spill", 0), small: getTuning("small", 0.15), kept: getTuning("kept", 1),
	}
}
