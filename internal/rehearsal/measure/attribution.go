package measure

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// SkipsBounds is an experimental switch.
var SkipsBounds bool

// Attribute prints what each class of starts paid above its cheapest placement, at the prices of the bound.
func Attribute(layout *topology.Topology, actual *scenario.Scenario, events []history.Event, seconds float64) {
	s := newIdealSchedule(layout, actual)
	s.layout = s.layout.AddUnbreakableEdges()
	s.computeEarliestTimes()
	target := s.newGoal(s.computeSpans(), func(region.ServiceID) bool { return true })
	target.needsInstances, target.slackCount = true, s.countSlack()
	var best *priceSearch
	floor := s.Bound * 8 / 10
	for _, shared := range s.listPools(s.findFaultExposure()) {
		if search := newPriceSearch(shared, target); search.raiseEstimate(floor) {
			best, floor = search, search.estimate
		}
	}
	if best == nil {
		return
	}
	end := time.Duration(seconds * 1e9)
	ratio := best.estimateLoadRatio(end)
	g, p := &best.grid, best.pool
	fmt.Printf("bound %v estimate %v ratio at end %.3f machines %d/%d\n", s.Bound.Seconds(), best.estimate.Seconds(), ratio, len(slices.DeleteFunc(slices.Clone(p.hasMachine), func(b bool) bool { return !b })), len(p.hasMachine))
	at := func(t time.Duration) float64 {
		return g.cumulative[max(0, min(g.countCells(), int(g.toCells(t-g.origin)+0.5)))]
	}
	const bins = 20
	n := len(layout.ServiceOf)
	paid, draw, ready, order := make([]float64, n), make([]float64, n), make([]time.Duration, n), make([]int, n)
	counts := make([]int, len(layout.Services))
	var used, prepared [bins]float64
	started := map[string]*[bins + 1]int{}
	class := func(id region.InstanceID) string {
		service := &layout.Services[layout.ServiceOf[id]]
		name, _, _ := strings.Cut(service.Name, "-")
		if !strings.Contains("storage database cache backend frontend batch", name) {
			name = "core"
		}
		if order[id] > service.MinReady {
			return name + " rest"
		}
		return name + " min"
	}
	for _, e := range events {
		if !p.hasMachine[e.Machine] && e.Kind != history.ProcessStart {
			continue
		}
		id, d := layout.GetInstanceID(e.Service, e.Index), getPowerDemand(&layout.Services[e.Service])
		next, t := 0.0, e.Time.Sub(0)
		switch e.Kind {
		case history.ProcessStart:
			next = d.surge
			if order[id] == 0 {
				counts[e.Service]++
				order[id] = counts[e.Service]
			}
			if !p.hasMachine[e.Machine] {
				continue
			}
			if started[class(id)] == nil {
				started[class(id)] = new([bins + 1]int)
			}
			started[class(id)][min(bins, int(t*bins/end))]++
		case history.PreparationStart:
			next = d.surge
		case history.ProcessReady:
			ready[id], next = t, d.steady
			if d.warmup > 0 {
				continue
			}
		case history.ProcessWarm:
			next = d.steady
		case history.ProcessExit, history.PreparationExit:
		default:
			continue
		}
		paid[id] += (next - draw[id]) * (1 - at(t))
		for b := range bins {
			part := (next - draw[id]) * max(0, min(1, float64(b+1)-float64(t*bins)/float64(end))) / p.capacity
			used[b] += part
			if e.Kind == history.PreparationStart || e.Kind == history.PreparationExit {
				prepared[b] += part
			}
		}
		draw[id] = next
	}
	least, cost := map[string]float64{}, map[string]float64{}
	table, prep := costTable{grid: g}, costTable{grid: g}
	total, readyCount := 0.0, 0
	for _, service := range layout.Order {
		table.reset(getPowerDemand(&layout.Services[service]), 0)
		prep.reset(table.instance.getPreparation(), 0)
		for id, last := layout.GetInstanceRange(service); id < last; id++ {
			if p.hasMachine[layout.MachineOf[id]] && s.Startable[id] && s.instanceReady[id] < end {
				least[class(id)] += min(best.omissionPrice, prep.getLeastCost(member{boot: s.actual.Boot[layout.MachineOf[id]], preparationDuration: s.getPreparableDuration(id)}.getPreparation())+table.getLeastCost(member{ready: s.instanceReady[id], duration: s.getDuration(id)})) / p.capacity
				cost[class(id)] += paid[id] / p.capacity
				total += paid[id] / p.capacity
				if ready[id] > end {
					readyCount++
					cost["~unready"] += paid[id] / p.capacity
				}
			}
		}
	}
	fmt.Printf("paid %.3f unready %d of slack %d", total, readyCount, target.slackCount)
	for row, name := range []string{"price", "used", "prepared"} {
		fmt.Printf("\n%-26s", name)
		for b := range time.Duration(bins) {
			fmt.Printf("%4.0f", []float64{1000 * (at(end*(b+1)/bins) - at(end*b/bins)), 100 * used[b], 100 * prepared[b]}[row])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(cost)) {
		fmt.Printf("\n%-14s %5.1f %5.1f", name, 100*least[name], 100*cost[name])
		for b := 0; started[name] != nil && b <= bins; b++ {
			fmt.Printf("%4.d", started[name][b]*2000/n)
		}
	}
	fmt.Println()
}
