package manifest

import (
	"lumen.example/lumen.git/internal/manifest/input"
)

// Size limits. Each is more than five times what the target region needs.
const (
	MaxDomains      = 250_000
	MaxDomainDepth  = 64
	MaxMachines     = 1_000_000
	MaxServices     = 500_000
	MaxDependencies = 5_000_000
	MaxInstances    = 20_000_000
	MaxSpareSlots   = 1_000

	// maxTotalWatts keeps any sum of draws, in milliwatts, 9 times below the range of an int64.
	maxTotalWatts = 1e15
	// maxTotalHours keeps the estimated length of any dependency path within a time.Duration.
	maxTotalHours = 1e6
)

// checkCount reports whether count is within limit, and records an error if it is not.
func (l *loader) checkCount(position Position, objects string, count, limit int) bool {
	if count > limit {
		l.errors.Addf(position, "number of %s exceeds the limit of %d", objects, limit)
	}
	return count <= limit
}

func (l *loader) checkListLengths(document input.Record) bool {
	checkLength := func(key string, limit int) bool {
		list := document.Get(key)
		return l.checkCount(list.Position(), key, list.CountItems(), limit)
	}
	return checkLength("domains", MaxDomains) && checkLength("machines", MaxMachines) && checkLength("services", MaxServices)
}

// checkTotals sums in floating point, which cannot wrap around.
func (l *loader) checkTotals(position Position) {
	var watts, hours float64
	dependencyCount := len(l.manifest.Orchestrator.DependsOn)
	for _, machine := range l.manifest.Machines {
		watts += machine.IdleWatts.Watts()
	}
	for id := range l.manifest.Services {
		service := &l.manifest.Services[id]
		watts += service.StartWatts.Watts() * float64(len(service.Instances))
		hours += service.StartEstimate.Hours() + service.Warmup.Hours()
		dependencyCount += len(service.DependsOn)
	}
	l.checkCount(position, "dependencies", dependencyCount, MaxDependencies)
	if watts > maxTotalWatts {
		l.errors.Addf(position, "idle_watts of all machines and start_watts of all instances sum to %g, above the limit of %g",
			watts, maxTotalWatts)
	}
	if hours > maxTotalHours {
		l.errors.Addf(position, "start_estimate and warmup of all services sum to %.0fh, above the limit of %.0fh",
			hours, maxTotalHours)
	}
}
