package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// compileDomains returns a plan of leafCount domains, followed by their parent.
func compileDomains(leafCount int) *plan.Plan {
	declared := &manifest.Manifest{}
	for index := range leafCount {
		declared.Domains = append(declared.Domains, manifest.Domain{Name: fmt.Sprint("pd-", index), Parent: region.DomainID(leafCount)})
	}
	declared.Domains = append(declared.Domains, manifest.Domain{Name: "site", Parent: region.NoDomain})
	return plan.Compile(declared)
}

func TestEverySampleHoldsThePeakOfItsInterval(t *testing.T) {
	compiled := compileDomains(0)
	rapid.Check(t, func(t *rapid.T) {
		series := NewSeries(compiled, 4*time.Second)
		times, draws := []float64{0}, []float64{0}
		var elapsed time.Duration
		for range rapid.IntRange(1, 60).Draw(t, "change_count") {
			elapsed += time.Duration(rapid.IntRange(0, 2_000_000).Draw(t, "milliseconds")) * time.Millisecond
			watts := rapid.IntRange(0, 100).Draw(t, "watts")
			series.Clone().Advance(elapsed + time.Hour)
			series.Advance(elapsed)
			series.SetPower(0, Power{Draw: region.Milliwatts(watts) * region.Watt})
			times, draws = append(times, elapsed.Seconds()), append(draws, float64(watts))
		}
		limit := rapid.IntRange(1, MaxSamples).Draw(t, "sample_count")
		exported := series.Export(compiled, 1, Selection{SampleCount: limit})
		actual := exported.Domains[0].DrawWatts
		if end := exported.StartSeconds + float64(len(actual))*exported.IntervalSeconds; len(actual) > limit || len(series.Samples) > MaxSamples || end <= elapsed.Seconds() {
			t.Fatalf("%d samples end at %v s, expected at most %d that pass %v", len(actual), end, limit, elapsed)
		}
		for sample := range actual {
			begin, expected := exported.StartSeconds+float64(sample)*exported.IntervalSeconds, 0.0
			for index := range times {
				if times[index] < begin+exported.IntervalSeconds && (index == len(times)-1 || times[index+1] >= begin) {
					expected = max(expected, draws[index])
				}
			}
			if actual[sample] != expected {
				t.Fatalf("the sample at %v s has %v watts, expected %v", begin, actual[sample], expected)
			}
		}
	})
}

func TestSkippedTimeIsUnknown(t *testing.T) {
	compiled := compileDomains(0)
	series := NewSeries(compiled, time.Minute)
	series.BeginAt(initialInterval)
	series.SetCounts(Counts{InstancesReady: 1})
	series.Skip(3 * initialInterval)
	series.SetCounts(Counts{InstancesReady: 9})
	expected := []int{client.UnknownSample, 1, client.UnknownSample, 9}
	if actual := series.Export(compiled, 1, Selection{}).InstancesReady; !slices.Equal(actual, expected) {
		t.Errorf("InstancesReady = %v, expected %v", actual, expected)
	}
}

func TestDomainLimitKeepsTheRoot(t *testing.T) {
	compiled := compileDomains(2 * MaxDomains)
	domains := NewSeries(compiled, time.Minute).Export(compiled, 1, Selection{}).Domains
	if len(domains) != MaxDomains || domains[0].Name != "site" {
		t.Errorf("the series has %d domains beginning with %s, expected %d beginning with site", len(domains), domains[0].Name, MaxDomains)
	}
}
