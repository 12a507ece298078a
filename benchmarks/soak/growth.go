package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"gonum.org/v1/gonum/stat"
)

// metric names a quantity that is sampled after each cycle.
type metric string

const (
	recoverySeconds    metric = "recovery_seconds"
	anonymousKibibytes metric = "anonymous_memory_kib"
	heapGoalKibibytes  metric = "heap_goal_kib" // about twice the live heap
	goroutines         metric = "goroutines"
	descriptors        metric = "descriptors"
	raftKibibytes      metric = "disk_raft_kib"
	recordingKibibytes metric = "disk_recording_kib"
	otherDiskKibibytes metric = "disk_other_kib"
	files              metric = "files"
)

const relativeTolerance = 0.1

// absoluteTolerances cover the noise of small values.
var absoluteTolerances = map[metric]float64{
	recoverySeconds: 0.25, anonymousKibibytes: 512, heapGoalKibibytes: 512, goroutines: 2, descriptors: 2,
	raftKibibytes: 512, recordingKibibytes: 16, otherDiskKibibytes: 16, files: 2,
}

// seriesKey names one statistic over the hosts of a role. Its series has a value for each cycle.
type seriesKey struct {
	role      string
	metric    metric
	statistic string
}

// trend compares the medians of the last two fifths of a series and of the two fifths before. The
// first fifth is warmup. Medians ignore the cycles in which the host was busy.
type trend struct{ earlier, later, limit float64 }

func computeTrend(name metric, values []float64) trend {
	windowSize := 2 * len(values) / 5
	computeMedian := func(end int) float64 {
		return stat.Quantile(0.5, stat.Empirical, slices.Sorted(slices.Values(values[end-windowSize:end])), nil)
	}
	earlier := computeMedian(len(values) - windowSize)
	return trend{earlier, computeMedian(len(values)), earlier*(1+relativeTolerance) + absoluteTolerances[name]}
}

func (t trend) isGrowing() bool { return t.later > t.limit }

// printGrowth prints the trend of each series that is long enough, and returns the number that grow.
func printGrowth(output io.Writer, series map[seriesKey][]float64) (growthCount int) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nrole\tmetric\tover hosts\tearlier\tlater\tlimit\tverdict")
	for _, key := range slices.SortedFunc(maps.Keys(series), func(a, b seriesKey) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) }) {
		if len(series[key]) < minCycleCount {
			continue
		}
		result, verdict := computeTrend(key.metric, series[key]), "flat"
		if result.isGrowing() {
			verdict = "GROWS"
			growthCount++
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1f\t%.1f\t%.1f\t%s\n", key.role, key.metric, key.statistic, result.earlier, result.later, result.limit, verdict)
	}
	return growthCount
}
