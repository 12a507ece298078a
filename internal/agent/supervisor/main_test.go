package supervisor

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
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
	case "steps":
		runNotifySteps(os.Args[2:])
	case "listen":
		listener, err := net.Listen("tcp", os.Args[2])
		exitOnError(err)
		for {
			connection, err := listener.Accept()
			exitOnError(err)
			connection.Close()
		}
	case "leave":
		exitOnError(LeaveInstance())
		exitOnError(os.WriteFile("left", []byte("\n"), fileMode))
		time.Sleep(testTimeout)
	case "agent":
		runTestAgent(os.Args[2])
	default:
		os.Exit(m.Run())
	}
}

// runNotifySteps acts as a service that sends each message once and, as services do, ignores a failure.
func runNotifySteps(steps []string) {
	signal.Ignore(syscall.SIGTERM)
	for _, step := range steps {
		switch verb, argument, _ := strings.Cut(step, " "); verb {
		case "send":
			if connection, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET")); err == nil {
				_, _ = connection.Write([]byte(argument))
			}
		case "create":
			exitOnError(os.WriteFile(argument, []byte("\n"), fileMode))
		case "await":
			for _, err := os.Stat(argument); err != nil; _, err = os.Stat(argument) {
				time.Sleep(10 * time.Millisecond)
			}
		case "sleep":
			duration, err := time.ParseDuration(argument)
			exitOnError(err)
			time.Sleep(duration)
		case "exit":
			return
		}
	}
	time.Sleep(10 * testTimeout)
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

// hangPathVariable makes runTestAgent create the file that it names, and hang, after its first precondition check.
const hangPathVariable = "TEST_HANG_PATH"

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
		RecordStart: func(region.Grant) {
			if path := os.Getenv(hangPathVariable); path != "" {
				exitOnError(os.WriteFile(path, nil, fileMode))
				time.Sleep(10 * testTimeout)
			}
		},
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
