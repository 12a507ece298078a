package agent

import (
	"net"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
)

// maxQueuedEvidence bounds the lookups that wait for the core.
const maxQueuedEvidence = 1024

func (p *process) queueEvidence(evidence attribution.Evidence) {
	p.mutex.Lock()
	if len(p.evidence) < maxQueuedEvidence {
		p.evidence = append(p.evidence, evidence)
	}
	p.mutex.Unlock()
	p.hasStates.Raise()
}

// passEvidence must follow takeStates, so that the report of an exit has the lookups that preceded it.
func (p *process) passEvidence(core *Core) {
	p.mutex.Lock()
	queued := p.evidence
	p.evidence = nil
	p.mutex.Unlock()
	for _, evidence := range queued {
		core.NoteLookup(evidence)
	}
}

func selectFindOwner(runner supervisor.Runner) attribution.FindOwnerFunc {
	if finder, canFind := runner.(supervisor.SocketOwnerFinder); canFind {
		return finder.FindSocketOwner
	}
	return func(net.Addr, net.Addr, []region.Grant) (region.Grant, []region.Grant) { return region.Grant{}, nil }
}
