package supervisor

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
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
			err := s.directories.CheckLaunch(ctx, instance)
			if err == nil {
				err = s.newAttempt(s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)).checkCommands(ctx)
			}
			if err != nil {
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
			built, err := a.awaitAuxiliaryCommand(ctx, field.arguments)
			if err == nil {
				err = a.checkExecution(built)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", field.name, err)
			}
		}
	}
	owner, err := a.getAccount()
	if isWrapped := a.spec.Prepare.IsDeclared || a.spec.Type != manifest.TypeDaemon && len(a.spec.Command) > 0; err == nil && isWrapped && !canExecute(owner.credential, selfExecutable) {
		return fmt.Errorf("user ID %d cannot execute Lumen's own program, which runs the command (chmod o+x)", owner.credential.Uid)
	}
	if config := &a.supervisor.config; err == nil && config.AgentDirectory != "" {
		// A launch opens the path from the agent's directory down.
		return checkSearchable(owner.credential, filepath.Join(config.Directory, "..", ".."))
	}
	return err
}

// checkExecution finds what would fail only after the fork: the permissions of the instance's user, and a missing interpreter.
func (a *attempt) checkExecution(c command) error {
	if filepath.IsAbs(a.spec.WorkingDirectory) && !strings.HasPrefix(c.directory, a.paths.dataDirectory) && checkSearchable(c.credential, c.directory) != nil {
		return errors.New("its user cannot enter working_directory")
	}
	if !canExecute(c.credential, c.path) || !strings.HasPrefix(c.path, a.paths.dataDirectory) && checkSearchable(c.credential, filepath.Dir(c.path)) != nil {
		return errors.New("its user cannot execute the program")
	}
	if interpreter := readInterpreter(c.path); filepath.IsAbs(interpreter) {
		if _, err := exec.LookPath(interpreter); err != nil || !canExecute(c.credential, interpreter) {
			return errors.New("the interpreter in the program's #! line is missing, or is not executable")
		}
	}
	return nil
}

// canExecute takes nil for the agent's own user. The bit that permits a search also permits an execution.
func canExecute(user *syscall.Credential, path string) bool {
	return user == nil || canSearch(user, path)
}

// readInterpreter returns "" unless path is a script.
func readInterpreter(path string) string {
	const maxLineBytes = 256 // the kernel reads no more
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	line, _ := bufio.NewReader(io.LimitReader(file, maxLineBytes)).ReadString('\n')
	rest, isScript := strings.CutPrefix(line, "#!")
	if words := strings.FieldsFunc(rest, func(character rune) bool { return strings.ContainsRune(" \t\n", character) }); isScript && len(words) > 0 {
		return words[0]
	}
	return ""
}
