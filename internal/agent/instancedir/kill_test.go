package instancedir

import (
	"bufio"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const writerPathVariable = "LUMEN_TEST_WRITER_PATH"

// launchStep changes the port of db, passes the directory of cache to a new UID, applies a decision for queue, and adds a service.
// It fails unless each has the directory with its data.
func launchStep(t *testing.T, path string, step int) {
	requests := []Request{newRequest("db", 0), newRequest("cache", 1), newRequest("queue", 2), newRequest(fmt.Sprint("added", step), 3)}
	requests[0].Port += uint16(step)
	requests[1].UID.Ordinal, requests[1].IsFirstPlacement = region.InstanceIndex(step), true
	requests[2].DirectoryDecision = region.DirectoryDecision{Choice: region.ChoiceNewData, Generation: region.Generation(step)}
	s := NewStore(Config{Path: path, Records: issuedUIDs{}, Logger: slog.New(slog.DiscardHandler), SkipsSync: true})
	s.SetRequests(requests)()
	for _, r := range requests {
		name := launchInstance(t, s, r.Instance)
		if identity, err := ReadIdentity(filepath.Join(path, name)); name != r.DefaultName || err != nil || identity == nil || identity.UID != r.UID {
			t.Fatalf("step %d: %s starts in %q with the identity %+v (%v), expected %s and UID %s", step, r.Service, name, identity, err, r.DefaultName, r.UID)
		}
	}
}

// A child process takes steps until SIGKILL. Its successor has the plan of the interrupted step, of the one before, or of the next.
func TestKillDuringIdentityWritesLosesNoDirectory(t *testing.T) {
	for step := 0; os.Getenv(writerPathVariable) != ""; step++ {
		fmt.Println(step)
		launchStep(t, os.Getenv(writerPathVariable), step)
	}
	for round := range 60 {
		path, child := t.TempDir(), exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), writerPathVariable+"="+path)
		output, err := child.StdoutPipe()
		requireSuccess(t, err)
		requireSuccess(t, child.Start())
		step := 0
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if _, err := fmt.Sscan(lines.Text(), &step); err != nil {
				t.Fatalf("the child has failed: %s", lines.Text())
			} else if step == 1 {
				time.AfterFunc(rand.N(5*time.Millisecond), func() { _ = child.Process.Kill() })
			}
		}
		_ = child.Wait() // it was killed
		for _, next := range []int{step - 1 + round%3, step + 2} {
			launchStep(t, path, next)
		}
	}
}
