package plansync

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/network/pki"
)

// provisionMachines writes the directories that newMachines and the changes of this process need, and describes those that are outdated.
// It stops at the first failure that a later round may not have, such as a missing issuer.
func (s *syncer) provisionMachines(ctx context.Context, newMachines []string) (items []string) {
	for _, name := range newMachines {
		if _, isKnown := s.needsDirectory[name]; !isKnown {
			s.needsDirectory[name] = true
		}
	}
	if !slices.Contains(slices.Collect(maps.Values(s.needsDirectory)), true) {
		return nil
	}
	if s.machinesVersion != s.activeVersion {
		active, err := fetchActivePlan(ctx, s.Operator)
		if err != nil {
			s.Logger.Warn("machine directories not written", "error", err)
			return nil
		}
		s.machines, s.machinesVersion = active.Machines, uint32(active.Revision.Version())
	}
	var err error
	remaining := map[string]bool{}
	for id, machine := range s.machines {
		isNeeded, isKnown := s.needsDirectory[machine.Name]
		if !isKnown || machine.IsRemoved {
			continue
		}
		if remaining[machine.Name] = isNeeded; !isNeeded || err != nil {
			continue
		}
		path := filepath.Join(s.OutputDirectory, machine.Name)
		switch credentials, loadErr := pki.LoadCredentials(path); {
		case loadErr == nil && credentials.Identity().ID == uint64(id) && credentials.Address() == machine.Address &&
			credentials.Self().IssueIndex >= machine.FirstIssueIndex:
			remaining[machine.Name] = false
		default:
			if err = s.WriteDirectory(ctx, machine.Name); errors.Is(err, fs.ErrExist) {
				items, err = append(items, limitText(fmt.Sprintf("%s is of a former machine or address; remove it, and the sync writes a new one", path))), nil
			} else if err != nil {
				s.Logger.Warn("machine directories not written", "first_machine", machine.Name, "error", err)
			} else {
				remaining[machine.Name] = false
				s.Logger.Info("machine directory written", "machine", machine.Name)
			}
		}
	}
	s.needsDirectory = remaining
	return items
}
