package supervisor

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// TestMain lets the test executable act as a service or an agent in a child process.
func TestMain(m *testing.M) {
	switch role := append(os.Args[1:], "")[0]; role {
	case "notify":
		connection, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET"))
		exitOnError(err)
		for {
			_, err = connection.Write([]byte("STATUS=up\nREADY=1\n"))
			if err == nil {
				exitOnError(os.WriteFile("sent", []byte("\n"), fileMode))
			} else if replacement, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET")); err == nil {
				connection = replacement
			}
			time.Sleep(50 * time.Millisecond)
		}
	case "listen":
		listener, err := net.Listen("tcp", os.Args[2])
		exitOnError(err)
		for {
			connection, err := listener.Accept()
			exitOnError(err)
			connection.Close()
		}
	case "agent":
		runTestAgent(os.Args[2])
	default:
		os.Exit(m.Run())
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getTestExecutable(t testing.TB) string {
	path, err := os.Executable()
	requireSuccess(t, err)
	return path
}

// testAgentSettings configures runTestAgent.
type testAgentSettings struct {
	Identity, Directory string
	Generation          region.Generation
	Specs               map[region.InstanceID]Spec
}

// runTestAgent acts as an agent with its ledger: it launches each instance that has no open grant.
// It prints a line when Open has returned, and another when every instance is running.
func runTestAgent(encodedSettings string) {
	var settings testAgentSettings
	exitOnError(json.NewDecoder(strings.NewReader(encodedSettings)).Decode(&settings))
	lock, err := AcquireLock(settings.Identity)
	exitOnError(err)
	defer lock.Close()
	reports := make(chan region.InstanceState, 1000)
	runner, inventory, err := Open(Config{
		Identity: settings.Identity, Directory: settings.Directory, BootID: "boot-1", Specs: settings.Specs,
		Report: func(state region.InstanceState) { reports <- state },
	})
	exitOnError(err)
	fmt.Println("opened")

	states := map[region.InstanceID]region.Phase{}
	for _, state := range inventory {
		states[state.Instance] = state.Phase
	}
	for {
		runningCount := 0
		for instance := range settings.Specs {
			if !states[instance].IsOpen() {
				states[instance] = region.PhaseStarting
				runner.Launch(region.Grant{Instance: instance, Generation: settings.Generation})
			} else if states[instance] == region.PhaseRunning {
				runningCount++
			}
		}
		if runningCount == len(settings.Specs) {
			fmt.Println("running")
		}
		state := <-reports
		states[state.Instance] = state.Phase
		settings.Generation++
	}
}
