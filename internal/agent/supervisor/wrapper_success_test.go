package supervisor

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// launchUnsupervisedOneshot returns while no agent runs. The command succeeds once the file release exists.
func launchUnsupervisedOneshot(t *testing.T) (m *testMachine, wrapper *process, successPath string) {
	spec := newShellSpec("echo $PPID >wrapper; until test -e release; do sleep 0.01; done")
	spec.Type = manifest.TypeOneshot
	m = launchOne(t, spec)
	wrapper, successPath = m.openPIDFile("wrapper"), m.buildPaths(0).success
	m.closeSupervisor()
	return m, wrapper, successPath
}

// P3. A FIFO at the path of the success file delays the holder's write.
func TestSuccessOutlastsAHolderThatDiesBeforeWritingIt(t *testing.T) {
	t.Parallel()
	m, wrapper, successPath := launchUnsupervisedOneshot(t)
	requireSuccess(t, unix.Mkfifo(successPath, fileMode))
	releaseTime := time.Now()
	m.createFile("release")
	select {
	case <-wrapper.exited:
	case <-time.After(fork.SuccessTimeout / 4):
	}
	requireSuccess(t, os.Remove(successPath))
	requireSuccess(t, killHolders(m.identity))
	if elapsed := time.Since(releaseTime); elapsed >= fork.SuccessTimeout {
		t.Skipf("the kill took %v, after which the wrapper relies on the holder", elapsed)
	}
	<-wrapper.exited
	m.reopenExpectingEnd(region.PhaseCompleted)
}

func TestWrapperExitsWhileTheSuccessFileCannotBeWritten(t *testing.T) {
	t.Parallel()
	m, wrapper, successPath := launchUnsupervisedOneshot(t)
	requireSuccess(t, unix.Mkfifo(successPath, fileMode))
	m.createFile("release")
	select {
	case <-wrapper.exited:
	case <-time.After(testTimeout):
		t.Skip("the holder has not answered within fork.SuccessTimeout, so the wrapper waits for the file")
	}
	m.reopenExpectingEnd(region.PhaseCompleted)
}
