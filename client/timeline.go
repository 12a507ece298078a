package client

// UnknownSample is the value of a Timeline's sample for which the node has no data.
const UnknownSample = -1

// Timeline is the course of a recovery. Sample i covers IntervalSeconds from StartSeconds + i × IntervalSeconds
// after its beginning. A count is that at the end of the interval.
type Timeline struct {
	StartSeconds      float64 `json:"start_seconds"`
	IntervalSeconds   float64 `json:"interval_seconds"`
	MachinesUp        []int   `json:"machines_up"`
	InstancesStarting []int   `json:"instances_starting"`
	InstancesReady    []int   `json:"instances_ready"`
	ServicesReady     []int   `json:"services_ready"`
	// Domains has at most 1,024 domains: those nearest to a root.
	Domains []DomainSeries `json:"domains"`
}

// DomainSeries holds the highest draw and budget of each interval.
type DomainSeries struct {
	Name      string    `json:"name"`
	Parent    string    `json:"parent,omitempty"`
	DrawWatts []float64 `json:"draw_watts"`
	// BudgetWatts omits the repeats of its last value.
	BudgetWatts []float64 `json:"budget_watts"`
}
