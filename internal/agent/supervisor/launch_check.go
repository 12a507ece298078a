package supervisor

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// launchCheckTimeout lets doctor name an instance whose file system hangs.
const launchCheckTimeout = 2 * time.Second

// CheckLaunches implements Inspector.
func (s *Supervisor) CheckLaunches() map[region.InstanceID]error {
	ctx, cancel := context.WithTimeout(s.ctx, launchCheckTimeout)
	defer cancel()
	problems := map[region.InstanceID]error{}
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for instance := range s.getSpecs() {
		checks.Go(func() {
			if err := s.newAttempt(s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)).checkCommands(ctx); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				problems[instance] = err
			}
		})
	}
	checks.Wait()
	return problems
}

func (a *attempt) checkCommands(ctx context.Context) error {
	for _, field := range []struct {
		name       string
		arguments  []string
		isRequired bool
	}{
		{"command", a.spec.Command, !a.isExternal()}, {"probe", a.spec.Probe.Command, false}, {"stop_command", a.spec.StopCommand, false},
		{"prepare", a.spec.PrepareCommand, a.spec.Prepare.IsDeclared},
	} {
		if field.isRequired || len(field.arguments) > 0 {
			if _, err := a.awaitAuxiliaryCommand(ctx, field.arguments); err != nil {
				return fmt.Errorf("%s: %w", field.name, err)
			}
		}
	}
	owner, err := a.getAccount()
	if config := &a.supervisor.config; err == nil && config.AgentDirectory != "" {
		// A launch opens the path from the agent's directory down.
		return checkSearchable(owner.credential, filepath.Join(config.Directory, "..", ".."))
	}
	return err
}
