// Package fake is the service that a drill runs in place of the manifest's commands.
//
// A fake process is the lumen executable, taken over by this package's init function. Go initializes
// a package as soon as its imports allow, in the order of import paths, so this one runs before os
// and time, and therefore before every large library. It must keep to imports that precede those
// (journal/drill-fake-processes.md).
package fake

import (
	"syscall"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

const (
	retryInterval = 200 * ipc.Millisecond
	// A notification is lost if the agent is killed before it saves it, so it is repeated. The
	// interval doubles from retryInterval.
	maxNotifyInterval = 10_000 * ipc.Millisecond
)

func init() {
	// The supervisor's wrapper of a oneshot has the same environment, and other arguments.
	if runtimeDirectory, found := syscall.Getenv(directoryVariable); found {
		switch arguments := readArguments(); {
		case len(arguments) < 3:
		case arguments[1] == commandName:
			syscall.Exit(runProcess(runtimeDirectory, parseArguments(arguments)))
		case arguments[1] == probeCommandName:
			syscall.Exit(runProbe(runtimeDirectory, region.InstanceID(parseNumber(arguments[2])), parseNumber(arguments[3])))
		}
	}
}

func runProbe(runtimeDirectory string, instance region.InstanceID, service int) (exitStatus int) {
	table, err := ipc.OpenTable(runtimeDirectory)
	exitOnError("map the drill's table", err)
	generation, _ := syscall.Getenv("LUMEN_GENERATION")
	if state := table.GetState(instance); int(state.Generation) == parseNumber(generation) && state.Phase.IsReady() &&
		!table.GetInstance(instance).IsHung.Load() && !table.Services[service].FailsProbes.Load() {
		return 0
	}
	return 1
}

func runProcess(runtimeDirectory string, command Command) (exitStatus int) {
	if value, _ := syscall.Getenv(singleThreadVariable); value == "true" {
		endOtherThreads()
	}
	pipe, err := ipc.OpenPipe(runtimeDirectory)
	exitOnError("open the drill's pipe", err)
	table, err := ipc.OpenTable(runtimeDirectory)
	exitOnError("map the drill's table", err)
	generation, _ := syscall.Getenv("LUMEN_GENERATION")
	agent, buffer := &syscall.SockaddrInet4{Addr: command.AgentAddress, Port: command.DiscoveryPort}, make([]byte, 0, ipc.MaxPayloadBytes)
	attempt := Attempt{
		Pipe: pipe, Table: table, Service: command.Service, IsOneshot: command.IsOneshot,
		Grant: region.Grant{Instance: command.Instance, Generation: region.Generation(parseNumber(generation))},
		PID:   int32(syscall.Getpid()), SleepUntil: pipe.SleepUntil,
		IsModelled: command.IsModelled, Lookups: command.Lookups, SendRequest: func(request []byte) []byte { return sendRequest(agent, request, buffer) },
	}
	attempt.RecordPhase(region.PhaseStarting)
	startTime := ipc.ReadClock()
	print(command.Name + ": fake service starting in generation " + generation + "\n")
	if !lookUpDependencies(&attempt, command) {
		return 1
	}
	switch attempt.FinishStart(startTime, ipc.Never) {
	case region.PhaseCompleted:
		return 0
	case region.PhaseWarming:
		repeatNotification(pipe)
	case region.PhaseExited:
		print(command.Name + ": failing, as the scenario specifies\n")
	}
	return 1
}

// repeatNotification sends READY=1 until the drill ends.
func repeatNotification(pipe ipc.Pipe) {
	name, _ := syscall.Getenv("NOTIFY_SOCKET") // absent with an exec probe, so that each send fails
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0)
	exitOnError("create the notify socket", err)
	address, message := &syscall.SockaddrUnix{Name: name}, []byte("READY=1")
	for interval := retryInterval; ; interval = min(2*interval, maxNotifyInterval) {
		if syscall.Sendto(socket, message, 0, address) != nil {
			interval = retryInterval
		}
		if !pipe.SleepUntil(ipc.ReadClock() + interval) {
			return
		}
	}
}

func exitOnError(operation string, err error) {
	if err != nil {
		println(commandName + ": " + operation + ": " + err.Error())
		syscall.Exit(2)
	}
}
