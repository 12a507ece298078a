package fake

import (
	"errors"
	"slices"
	"strconv"
	"syscall"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	commandName      = "drill-fake"
	probeCommandName = "drill-fake-probe"
	// directoryVariable holds the drill's runtime directory.
	directoryVariable    = "DRILL_RUNTIME_DIRECTORY"
	singleThreadVariable = "DRILL_SINGLE_THREAD"
)

// Command is what a fake process is told on its command line.
type Command struct {
	Name          string // SERVICE/INDEX, for the reader of a process list
	Instance      region.InstanceID
	Service       region.ServiceID
	IsOneshot     bool
	AgentAddress  [4]byte
	DiscoveryPort int
	Dependencies  []Dependency
	// IsModelled and Lookups are those of its Attempt.
	IsModelled bool
	Lookups    []Dependency
}

// Dependency is a service that a fake looks up.
type Dependency struct {
	Service region.ServiceID
	Name    string
}

// BuildEnvironment returns the variables that a fake needs besides those that every instance gets.
func BuildEnvironment(runtimeDirectory string, isSingleThreaded bool) map[string]string {
	return map[string]string{
		directoryVariable: runtimeDirectory, singleThreadVariable: strconv.FormatBool(isSingleThreaded),
		"GOMAXPROCS": "1", "GOGC": "off", "GODEBUG": "containermaxprocs=0,updatemaxprocs=0,decoratemappings=0",
		"MALLOC_ARENA_MAX": "1", // in a build with cgo, each thread would map an arena of its own
	}
}

// BuildArguments returns the command line that makes executable, which must link this package, a fake.
func (c Command) BuildArguments(executable string) []string {
	arguments := []string{
		executable, commandName, c.Name, strconv.FormatBool(c.IsOneshot),
		strconv.Itoa(int(c.Instance)), strconv.Itoa(int(c.Service)), strconv.Itoa(c.DiscoveryPort),
	}
	for _, octet := range c.AgentAddress {
		arguments = append(arguments, strconv.Itoa(int(octet)))
	}
	arguments = append(arguments, strconv.FormatBool(c.IsModelled), strconv.Itoa(len(c.Dependencies)))
	for _, dependency := range slices.Concat(c.Dependencies, c.Lookups) {
		arguments = append(arguments, strconv.Itoa(int(dependency.Service)), dependency.Name)
	}
	return arguments
}

// BuildProbeArguments returns the command line of an exec probe that passes while the fake is ready, and neither frozen nor collapsed.
func (c Command) BuildProbeArguments(executable string) []string {
	return []string{executable, probeCommandName, strconv.Itoa(int(c.Instance)), strconv.Itoa(int(c.Service))}
}

// parseArguments is the inverse of BuildArguments.
func parseArguments(arguments []string) Command {
	c := Command{
		Name: arguments[2], IsOneshot: arguments[3] == "true", Instance: region.InstanceID(parseNumber(arguments[4])),
		Service: region.ServiceID(parseNumber(arguments[5])), DiscoveryPort: parseNumber(arguments[6]),
	}
	for index, octet := range arguments[7:11] {
		c.AgentAddress[index] = byte(parseNumber(octet))
	}
	for pairs := arguments[13:]; len(pairs) > 0; pairs = pairs[2:] {
		c.Dependencies = append(c.Dependencies, Dependency{region.ServiceID(parseNumber(pairs[0])), pairs[1]})
	}
	count := parseNumber(arguments[12])
	c.IsModelled, c.Dependencies, c.Lookups = arguments[11] == "true", c.Dependencies[:count], c.Dependencies[count:]
	return c
}

func parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	exitOnError("parse a number", err)
	return number
}

// readArguments returns os.Args, which is not initialized yet.
func readArguments() []string {
	descriptor, err := syscall.Open("/proc/self/cmdline", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	exitOnError("open /proc/self/cmdline", err)
	defer syscall.Close(descriptor)
	content, err := readAll(descriptor, nil)
	exitOnError("read /proc/self/cmdline", err)
	var arguments []string
	start := 0
	for index, character := range content {
		if character == 0 {
			arguments, start = append(arguments, string(content[start:index])), index+1
		}
	}
	return arguments
}

// readAll appends the rest of a file or stream to content.
func readAll(descriptor int, content []byte) ([]byte, error) {
	var chunk [1024]byte
	for {
		switch count, err := syscall.Read(descriptor, chunk[:]); {
		case errors.Is(err, syscall.EINTR):
		case count <= 0:
			return content, err
		default:
			content = append(content, chunk[:count]...)
		}
	}
}
