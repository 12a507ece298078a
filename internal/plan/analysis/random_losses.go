package analysis

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"gonum.org/v1/gonum/stat/distuv"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// lostMachineRatio is the share of machines that does not return from a real power loss.
	lostMachineRatio = 0.01
	trialCount       = 2 * lossBatchSize
	// minRisk is the least probability of an outage for which a service gets advice.
	minRisk = 1e-4
)

// RandomLoss is the effect of MachineCount machines, 1% rounded up, that do not boot. The trials have fixed seeds.
type RandomLoss struct {
	MachineCount int `json:"machine_count"`
	TrialCount   int `json:"trial_count"`
	// These are of the services unserved in each trial.
	Mean   float64 `json:"mean"`
	Median int     `json:"median"`
	Max    int     `json:"max"`
	// Advice has the services whose own loss costs the most. MeanWithAdvice is Mean if none of them could be lost.
	Advice         []Advice `json:"advice"`
	MeanWithAdvice float64  `json:"mean_with_advice"`
}

// Advice names a declaration that would protect a service.
type Advice struct {
	Service string `json:"service"`
	// Probability is that of its falling below min_ready by its own machines. ServicesUnserved are then down, itself included.
	Probability      float64 `json:"probability"`
	ServicesUnserved int     `json:"services_unserved"`
	Declaration      string  `json:"declaration"`
	Location

	id region.ServiceID
}

// String returns the risk and the declaration.
func (a Advice) String() string {
	return fmt.Sprintf("%s: %.2g%% risk, %d unserved; %s  (%v)", a.Service, 100*a.Probability, a.ServicesUnserved, a.Declaration, a.Location)
}

func (l RandomLoss) writeText(output io.Writer) {
	if l.MachineCount == 0 {
		return
	}
	fmt.Fprintf(output, "\nA loss of %s at random (1%%) leaves a mean of %.1f services unserved; median %d, worst %d of %d trials.\n",
		terminal.FormatQuantity(l.MachineCount, "machine"), l.Mean, l.Median, l.Max, l.TrialCount)
	writeSection(output, fmt.Sprintf("Declarations that would help most, and lower that mean to %.1f", l.MeanWithAdvice), l.Advice, maxRankedLosses)
}

func (m *lossModel) assessRandomLoss(declared *manifest.Manifest) RandomLoss {
	machineCount := len(m.compiled.Machines)
	result := RandomLoss{Advice: []Advice{}}
	if machineCount < 2 {
		return result
	}
	result.MachineCount, result.TrialCount = int(math.Ceil(lostMachineRatio*float64(machineCount))), trialCount
	trials := drawLosses(machineCount, result.MachineCount)
	everUnserved := make([]bool, len(m.unserved))
	m.countUnserved(trials, func(id region.ServiceID, causes lossMask) {
		everUnserved[id] = everUnserved[id] || causes&^m.blocked[id] != 0
	})
	counts := slices.Sorted(slices.Values(column.Map(trials, func(trial Loss) int { return trial.ServicesUnserved })))
	result.Mean, result.Median, result.Max = computeMean(trials), counts[trialCount/2], counts[trialCount-1]

	result.Advice = m.rankAdvice(declared, float64(result.MachineCount)/float64(machineCount), everUnserved)
	for _, advice := range result.Advice {
		m.isProtected[advice.id] = true
	}
	m.countUnserved(trials, nil)
	clear(m.isProtected)
	result.MeanWithAdvice = computeMean(trials)
	return result
}

func drawLosses(machineCount, lostCount int) []Loss {
	random, machines := rand.New(rand.NewPCG(1, 0)), make([]region.MachineID, machineCount)
	for id := range machines {
		machines[id] = region.MachineID(id)
	}
	trials := make([]Loss, trialCount)
	for index := range trials {
		for i := range lostCount {
			other := i + random.IntN(machineCount-i)
			machines[i], machines[other] = machines[other], machines[i]
		}
		trials[index].machines = slices.Clone(machines[:lostCount])
	}
	return trials
}

func computeMean(trials []Loss) float64 {
	sum := 0
	for _, trial := range trials {
		sum += trial.ServicesUnserved
	}
	return float64(sum) / float64(len(trials))
}

// rankAdvice computes each risk, because the trials are too few: they miss a quarter of the services with one instance.
// They only show which replacements find no machine.
func (m *lossModel) rankAdvice(declared *manifest.Manifest, lostRatio float64, everUnserved []bool) []Advice {
	candidates := []Advice{}
	for _, id := range m.compiled.Order {
		service := &m.compiled.Services[id]
		if m.unserved[id]&baselineMask != 0 || isReplacedUnattended(m.compiled, service) && !everUnserved[id] {
			continue
		}
		if risk := computeRisk(m.compiled, service, lostRatio); risk >= minRisk {
			candidates = append(candidates, Advice{Service: service.Name, Probability: risk, Location: Location(declared.Services[id].Position), id: id})
		}
	}
	graph := m.compiled.NewWaitGraph(func(id region.ServiceID) bool { return m.unserved[id]&baselineMask != 0 })
	for index, count := range graph.CountWaiting(column.Map(candidates, func(advice Advice) []region.ServiceID { return []region.ServiceID{advice.id} })) {
		candidates[index].ServicesUnserved = count
	}
	slices.SortFunc(candidates, func(a, b Advice) int {
		return cmp.Or(cmp.Compare(b.Probability*float64(b.ServicesUnserved), a.Probability*float64(a.ServicesUnserved)), strings.Compare(a.Service, b.Service))
	})
	candidates = candidates[:min(len(candidates), maxRankedLosses)]
	for index := range candidates {
		candidates[index].Declaration = adviseDeclaration(m.compiled, candidates[index].id)
	}
	return candidates
}

func isReplacedUnattended(compiled *plan.Plan, service *plan.Service) bool {
	needsOperator := func(id region.InstanceID) bool { return !compiled.CanQueryPower(compiled.Instances[id].Machine) }
	return service.GetLossPolicy() == manifest.ReplaceAlways || service.GetLossPolicy() == manifest.ReplaceAfterFence && !slices.ContainsFunc(service.Instances, needsOperator)
}

// computeRisk takes the machines to fail independently, and to hold equal shares of the service's instances.
func computeRisk(compiled *plan.Plan, service *plan.Service, lostRatio float64) float64 {
	// In a larger service, instances that share a machine hardly change the risk.
	const maxGroupedCount = 16
	instanceCount, machineCount := len(service.Instances), len(service.Instances)
	if instanceCount <= maxGroupedCount {
		machines := column.Map(service.Instances, func(id region.InstanceID) region.MachineID { return compiled.Instances[id].Machine })
		slices.Sort(machines)
		machineCount = len(slices.Compact(machines))
	}
	spareMachines := (instanceCount - service.MinReady) * machineCount / instanceCount
	return distuv.Binomial{N: float64(machineCount), P: lostRatio}.Survival(float64(spareMachines))
}

func adviseDeclaration(compiled *plan.Plan, id region.ServiceID) string {
	service := &compiled.Services[id]
	redundancy := fmt.Sprintf("lower min_ready %d of %d, or add instances", service.MinReady, len(service.Instances))
	if service.MinReady == 1 {
		redundancy = "add an instance on another machine"
	}
	switch {
	case service.StartTogether != manifest.TogetherNone:
		return "add members on other machines, and keep min_ready at their quorum"
	case compiled.IsNeededLocally(id) || service.Type == manifest.TypeGated:
		return redundancy
	case isReplacedUnattended(compiled, service):
		return "its replacements find no machine: raise spare_slots in its pool where its port is free, or " + redundancy
	case service.GetLossPolicy() == manifest.ReplaceAfterFence:
		return "it waits for a fence: declare fence_command and the fence_options of its machines, or " + redundancy
	default:
		return "declare replace: always if it is stateless; otherwise " + redundancy
	}
}
