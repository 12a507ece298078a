package instancedir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// The plan keeps a decision until the instance leaves its placement, but the operator has judged only the directories of that time.
// Invariant: the first launch under a decision ends it, by an empty file that outlasts the loss of the instance's identity.

const appliedDecisionsDirectory = ".applied-decisions"

func (s *Store) getDecisionPath(service string, uid region.InstanceUID, decision region.DirectoryDecision) string {
	return filepath.Join(s.config.Path, appliedDecisionsDirectory, service, fmt.Sprint(uid, ".", decision.Generation))
}

// dropAppliedDecisions returns a copy of requests.
func (s *Store) dropAppliedDecisions(requests []Request) []Request {
	requests = slices.Clone(requests)
	for i, r := range requests {
		if r.Choice == "" {
			continue
		}
		if _, err := os.Lstat(s.getDecisionPath(r.Service, r.UID, r.DirectoryDecision)); err == nil {
			requests[i].DirectoryDecision = region.DirectoryDecision{}
		}
	}
	return requests
}

// endDecision follows the durable write of the identity.
func (s *Store) endDecision(assigned *assignment) {
	path := s.getDecisionPath(assigned.identity.Service, assigned.identity.UID, assigned.decision)
	err := errors.Join(os.MkdirAll(filepath.Dir(path), directoryMode), writeFile(path, nil), s.syncPath(filepath.Dir(path)))
	if err != nil { // a full disk must not prevent the launch, and the next one repeats this
		s.config.Logger.Warn("cannot record the use of a directory choice", "directory", assigned.name, "error", err)
	}
}
