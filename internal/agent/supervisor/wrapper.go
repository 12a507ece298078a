package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const selfExecutable = "/proc/self/exe" // valid even after the agent's executable was replaced

// wrapCommand returns a command that runs c and, if c exits with status 0, tells the state holder, or else
// writes the success file. The caller closes its extraFile.
func (a *attempt) wrapCommand(c command) command {
	successPath := a.paths.success
	if c.credential != nil {
		// Another user cannot reach the state directory. If this fails, the wrapper logs the cause.
		if file, err := os.OpenFile(successPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode); err == nil {
			_ = file.Chown(int(c.credential.Uid), -1)
			c.extraFile, successPath = file, fmt.Sprint("/proc/self/fd/", fork.ExtraDescriptor)
		}
	}
	c.arguments = append([]string{fork.WrapperName, a.supervisor.holder.getNotifyName(), successPath, a.formatSuccessToken(), c.path}, c.arguments...)
	c.path, c.wrappedPath = selfExecutable, c.path
	return c
}

func isWrapper(pid int) bool {
	return bytes.HasPrefix(readCommandLine(pid), []byte(fork.WrapperName+"\x00"))
}

func (a *attempt) formatSuccessToken() string {
	return fmt.Sprintf("version=%d boot_id=%s marker=%x", recordVersion, a.supervisor.config.BootID, a.tree.marker.encode())
}

// hasSavedSuccess reports whether the wrapper of this attempt saw its command exit with status 0.
func (a *attempt) hasSavedSuccess() bool {
	if a.record.HasSucceeded || a.getNotification().HasSucceeded {
		return true
	}
	content, err := os.ReadFile(a.paths.success)
	return err == nil && string(content) == a.formatSuccessToken()
}

// collectSuccess releases the exited main process and reports whether its status was 0.
func (a *attempt) collectSuccess() bool {
	hasSucceeded := a.tree.release()
	if !a.tree.isChild && !a.record.HasSucceeded && !a.record.WasReady && a.spec.Type != manifest.TypeDaemon && a.spec.Type != manifest.TypeGated {
		select {
		case <-a.succeeded.done:
		case <-time.After(fork.SuccessTimeout):
		}
		hasSucceeded = a.hasSavedSuccess()
	}
	if hasSucceeded && !a.record.HasSucceeded {
		a.record.HasSucceeded = true
		a.saveRecord()
	}
	return a.record.HasSucceeded
}

// wasLaunchAbandoned reports whether the lack of a permit has kept the command from running.
func (a *attempt) wasLaunchAbandoned() bool {
	isWrapped := a.spec.Type == manifest.TypeOneshot || a.spec.Type == manifest.TypeExternal
	if !a.hasNotRun && isWrapped && !a.record.WasReady && !a.tree.isMainAlive() && (a.record.IsLaunchPending || a.record.Phase == region.PhaseAdopted) {
		content, _ := os.ReadFile(a.paths.success) // a missing file proves nothing
		a.hasNotRun = string(content) == fork.AbandonedPrefix+a.formatSuccessToken()
	}
	return a.hasNotRun
}
