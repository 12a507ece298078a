package history

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
)

var traceKinds = []Kind{ProcessStart, ProcessReady, ProcessWarm, ProcessExit, PreparationStart, PreparationExit}

// ReadTrace calls visit with each row of a trace CSV and its line, as an event of a run whose origin
// is 0. It stops when visit returns false, or with an error at the first invalid row.
func ReadTrace(path string, declared *manifest.Manifest, speed clock.Speed, visit func(event Event, line int) bool) error {
	services, machines := input.NewNameIndex("service"), input.NewNameIndex("machine")
	replaceableCounts := make([]int, len(declared.Services)) // denser than the rows of the services
	for id := range declared.Services {
		service := &declared.Services[id]
		services.Add(service.Name)
		if service.Replace != manifest.ReplaceNever {
			replaceableCounts[id] = len(service.Instances)
		}
	}
	for _, machine := range declared.Machines {
		machines.Add(machine.Name)
	}
	var eventNames []string
	for _, kind := range traceKinds {
		eventNames = append(eventNames, traceEventNames[kind])
	}
	var defects input.ErrorList
	var previous time.Duration
	columns := input.Columns{Required: traceColumns}.WithNames(map[string]*input.NameIndex{"service": services, "machine": machines})
	input.ReadTable(path, &defects, columns, func(row input.Record) bool {
		elapsed := row.Require("seconds").ParseSeconds(previous)
		if elapsed < previous {
			row.Get("seconds").Reportf("seconds %v is below the previous row's %v; a trace must be in time order", elapsed.Seconds(), previous.Seconds())
		}
		previous = elapsed
		service, _ := services.Resolve(row.Get("service"))
		machine, _ := machines.Resolve(row.Get("machine"))
		event := Event{
			Time: clock.Instant(speed.ToClock(elapsed)), Kind: traceKinds[row.Require("event").ParseChoice(eventNames, 0)],
			Service: region.ServiceID(service), Machine: region.MachineID(machine),
			Index:      region.InstanceIndex(row.Require("index").ParseInteger(0, input.MaxCount, 0)),
			Generation: region.Generation(row.Require("generation").ParseInteger(1, input.MaxCount, 1)),
		}
		if len(defects.Errors) > 0 {
			return false
		}
		if count := replaceableCounts[event.Service]; count > 0 {
			event.Index = region.NewReplacementOrdinal(SplitIndex(event.Index, count))
		}
		return visit(event, row.Position().Line)
	})
	return defects.Err()
}
