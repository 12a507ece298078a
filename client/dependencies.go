package client

import "context"

// Dependencies is all that the ledger has inferred beyond the manifest.
type Dependencies struct {
	Source
	Observed []ObservedEdge `json:"observed"`
	// SuspectedCycles have only hard and observed edges. Each service needs the next, and the last one the first.
	SuspectedCycles [][]string `json:"suspected_cycles"`
	Windows         []Window   `json:"windows"`
	// Changes declare the observed edges that have no Obstacle.
	Changes []DependencyChange `json:"changes"`
	// DisabledInferences has "observed-edges" or "windows" if an operator has turned that off.
	DisabledInferences []string `json:"disabled_inferences"`
}

// ObservedEdge says that Service seems to need Dependency, although it does not declare that as hard.
type ObservedEdge struct {
	Service    string `json:"service"`
	Dependency string `json:"dependency"`
	Evidence   string `json:"evidence"`
	// Obstacle says why Service could not start if it declared the edge as hard.
	Obstacle string `json:"obstacle,omitempty"`
}

// Window is an inferred limit on the concurrent starts that need Service, or with IsOwn on those of Service itself.
type Window struct {
	Service string `json:"service"`
	IsOwn   bool   `json:"is_own"`
	// State is "draining" while a collapse is being ended, then "testing", and "confirmed" once that has helped.
	State string `json:"state"`
	// Size is the number of starts that it admits now, and Load the number that run.
	Size     int    `json:"size"`
	Load     int    `json:"load"`
	Evidence string `json:"evidence"`
}

// DependencyChange is the whole new depends_on of a service.
type DependencyChange struct {
	Service   string       `json:"service"`
	DependsOn []Dependency `json:"depends_on"`
}

// Dependency is an entry of depends_on. Kind and Scope are empty where they have their defaults.
type Dependency struct {
	Service string `json:"service"`
	Kind    string `json:"kind,omitempty"`
	Scope   string `json:"scope,omitempty"`
}

// InferenceCounts counts the lists of Dependencies.
type InferenceCounts struct {
	ObservedEdges   int `json:"observed_edges"`
	SuspectedCycles int `json:"suspected_cycles"`
	Windows         int `json:"windows"`
	// DrainingWindows is the part of Windows for which a collapse is diagnosed.
	DrainingWindows int `json:"draining_windows"`
}

// GetDependencies returns the observed edges, suspected cycles and windows. Without a leader it returns a node's stored data: check Source.
func (o *Operator) GetDependencies(ctx context.Context) (*Dependencies, error) {
	return queryNewestNode[Dependencies](ctx, o, "/v1/dependencies")
}
