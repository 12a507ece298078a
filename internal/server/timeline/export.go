package timeline

import (
	"cmp"
	"strings"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// Selection limits an export. The zero value selects everything.
type Selection struct {
	SampleCount int    // the most samples to return
	Domain      string // the only domain to return
	OmitsPower  bool
}

// Export returns the series in scenario time. compiled must have all of its domains.
func (s *Series) Export(compiled *plan.Plan, speed clock.Speed, selection Selection) *client.Timeline {
	factor := (len(s.Samples)-1)/cmp.Or(selection.SampleCount, MaxSamples) + 1
	samples := s.Samples
	if factor > 1 {
		samples = mergeSamples(samples, factor)
	}
	listCounts := func(getCount func(Counts) int) []int {
		return column.Map(samples, func(sample Sample) int {
			if sample.Power == nil {
				return client.UnknownSample
			}
			return getCount(sample.Counts)
		})
	}
	exported := &client.Timeline{
		StartSeconds:      (time.Duration(s.DroppedCount) * s.Interval).Seconds() * float64(speed),
		IntervalSeconds:   (time.Duration(factor) * s.Interval).Seconds() * float64(speed),
		MachinesUp:        listCounts(func(c Counts) int { return c.MachinesUp }),
		InstancesStarting: listCounts(func(c Counts) int { return c.InstancesStarting }),
		InstancesReady:    listCounts(func(c Counts) int { return c.InstancesReady }),
		ServicesReady:     listCounts(func(c Counts) int { return c.ServicesReady }),
		Domains:           []client.DomainSeries{},
	}
	if selection.OmitsPower {
		return exported
	}
	for index, id := range s.Domains {
		if domain := &compiled.Domains[id]; !domain.IsRemoved && strings.EqualFold(cmp.Or(selection.Domain, domain.Name), domain.Name) {
			exported.Domains = append(exported.Domains, exportDomain(compiled, domain, samples, index))
		}
	}
	return exported
}

func exportDomain(compiled *plan.Plan, domain *plan.Domain, samples []Sample, domainIndex int) client.DomainSeries {
	draws, budgets := make([]float64, len(samples)), make([]float64, len(samples))
	for index, sample := range samples {
		draws[index], budgets[index] = client.UnknownSample, client.UnknownSample
		if domainIndex < len(sample.Power) {
			draws[index], budgets[index] = sample.Power[domainIndex].Draw.Watts(), sample.Power[domainIndex].Budget.Watts()
		}
	}
	for len(budgets) > 1 && budgets[len(budgets)-1] == budgets[len(budgets)-2] {
		budgets = budgets[:len(budgets)-1]
	}
	series := client.DomainSeries{Name: domain.Name, DrawWatts: draws, BudgetWatts: budgets}
	if domain.Parent != region.NoDomain {
		series.Parent = compiled.Domains[domain.Parent].Name
	}
	return series
}
