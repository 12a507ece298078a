package supervisor

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

func (m *testMachine) loseSavedState() {
	m.closeSupervisor()
	stateLoss.apply(m, m.settings.Identity, m.settings.Directory)
}

func TestAdoptionSparesDaemonizedExternalService(t *testing.T) {
	spec := newShellSpec(`echo $PPID >wrapper; prlimit --pid $$ --rss=unlimited --locks=unlimited
perl -MPOSIX -e 'exit if fork; setsid; system "echo $$ >pid; : >ready"; sleep 600'`)
	spec.Type, spec.StopCommand = manifest.TypeExternal, []string{"sh", "-c", "kill -0 $(cat pid); echo $? >status"}
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	daemon, wrapperPID := m.openPIDFile("pid"), parseNumbers([]string{m.readFile("wrapper")})[0]
	waitUntil(t, "the exit of the wrapper", func() bool { return !isWrapper(wrapperPID) }) // the race detector delays it by 1 s
	m.loseSavedState()
	m.reopenExpecting(region.PhaseAdopted)
	m.expectPhases(region.PhaseRunning)
	m.reopenExpecting(region.PhaseRunning)
	expectExited(t, false, daemon)
	m.Stop(firstGrant)
	if status := m.readFile("status"); status != "0" {
		t.Error("the service was signaled before its stop_command")
	}
}

func TestExternalReplacementIsAdoptedOnceItsSpecArrives(t *testing.T) {
	spec := newShellSpec("exit 1")
	spec.Type, spec.Probe.Command = manifest.TypeExternal, []string{"true"}
	grant := region.Grant{Instance: testReplacement, Generation: 1}
	m := newTestMachine(t)
	m.reopen()
	m.AdoptExternal([]region.Grant{grant})
	m.SetSpecs(map[region.InstanceID]Spec{grant.Instance: spec})
	m.expectGrantPhases(grant, region.PhaseRunning)

	unlaunched := region.Grant{Instance: testReplacement + 1, Generation: 2}
	m.reopen()
	m.AdoptExternal([]region.Grant{unlaunched})
	m.expectGrantPhases(unlaunched, region.PhaseReturned)
}

func TestOneshotSuccessOutlivesHolder(t *testing.T) {
	spec := newShellSpec("echo $PPID >wrapper; " + waitScript + "exit 0")
	spec.Type = manifest.TypeOneshot
	m := launchOne(t, spec)
	wrapper, successPath := m.openPIDFile("wrapper"), m.attempts[0].paths.success
	m.closeSupervisor()
	m.createFile("continue")
	<-wrapper.exited
	waitUntil(t, "the success file", func() bool {
		content, _ := os.ReadFile(successPath)
		return len(content) > 0
	})
	requireSuccess(t, killHolders(m.identity))
	m.reopenExpectingEnd(region.PhaseCompleted)
}

func TestChangedProbeDoesNotJudgeProcessWithoutDigestUntilItSucceeds(t *testing.T) {
	spec := newShellSpec("prlimit --pid $$ --locks=unlimited; " + readyScript)
	m := launchOne(t, spec)
	m.expectPhases(region.PhaseRunning)
	m.loseSavedState()
	spec.Probe.Command, spec.HasChangedLaunch = []string{"test", "-e", "v2"}, true
	m.settings.Specs[0], m.settings.BaseGeneration = spec, 2
	m.reopenExpecting(region.PhaseAdopted)
	<-m.Recheck()
	m.expectPhases()
	m.createFile("v2")
	m.expectPhases(region.PhaseRunning)
	requireSuccess(t, os.Remove(m.getDataPath("v2")))
	m.expectPhases(region.PhaseRunning, region.PhaseUnready)
}

func TestForgedMarkerDisplacesNoGrant(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	for _, losesState := range []bool{false, true} {
		m := launchOne(t, newShellSpec(readyScript))
		m.expectPhases(region.PhaseRunning)
		forger := exec.Command("sh", "-c", "read line; exec setpriv --reuid=65534 sleep 600")
		forger.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		input, err := forger.StdinPipe()
		requireSuccess(t, err)
		requireSuccess(t, forger.Start())
		requireSuccess(t, markMainProcess(forger.Process.Pid, m.buildMarker(region.Grant{Generation: 1000})))
		input.Close()
		waitUntil(t, "the change of user", func() bool { return !runsAsServiceUser(forger.Process.Pid, Spec{}) })
		if losesState {
			m.loseSavedState()
		}
		m.reopenExpecting(region.PhaseRunning, region.PhaseAdopted)
	}
}

func TestHolderAcceptsMessagesOnlyFromProcessesOfTheGrant(t *testing.T) {
	for _, userID := range []uint32{101000, 101001} {
		receiver := newNotifyReceiver()
		receiver.addNotification(notification{sender: unix.Ucred{Pid: int32(os.Getpid()), Uid: userID}, marker: marker{grant: firstGrant}, message: "READY=1"})
		receiver.addGrant(heldGrant{Grant: firstGrant, Senders: senderRule{UserID: 101000, Token: "secret"}})
		if actual := receiver.states[0].IsReady; actual != (userID == 101000) {
			t.Errorf("IsReady = %t after READY=1 from user %d for a grant of user 101000", actual, userID)
		}
	}
}

// IN8. The holder dies with the wrapper's messages unread, which closes the barrier as its answer does.
func TestSuccessOutlastsAHolderThatDiesBeforeReadingIt(t *testing.T) {
	t.Parallel()
	spec := newShellSpec("echo $PPID >wrapper; echo $$ >command; until test -e release; do sleep 0.01; done")
	spec.Type = manifest.TypeOneshot
	m := launchOne(t, spec)
	wrapper, command := m.openPIDFile("wrapper"), m.openPIDFile("command")
	m.closeSupervisor()
	marked, err := scanMarkers()
	requireSuccess(t, err)
	holders, err := openHolders(marked, m.identity)
	requireSuccess(t, err)
	defer closeProcesses(holders)
	signalProcesses(holders, unix.SIGSTOP)
	m.createFile("release")
	<-command.exited
	time.Sleep(fork.SuccessTimeout / 4)
	killProcesses(t.Context(), holders)
	<-wrapper.exited
	m.reopenExpecting(region.PhaseCompleted)
}
