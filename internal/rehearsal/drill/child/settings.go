package child

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/drill/fake"
	"lumen.example/lumen.git/internal/scheduler"
)

const settingsFile = "settings.json"

// ServiceMode says what an agent runs for an instance.
type ServiceMode string

// The values of --services.
const (
	FakeServices   ServiceMode = "fake"
	InlineServices ServiceMode = "inline"
	RealServices   ServiceMode = "real"
)

// Settings is what a drill tells all its ledger nodes and agents.
type Settings struct {
	AgentOptions        agent.Options
	Executable          string
	Services            ServiceMode
	SingleThreadedFakes bool
	RunsFenceCommand    bool
	Speed               clock.Speed
	Policy              scheduler.Policy
	DisabledInferences  ledger.Inferences
	// IsUntimed removes warmups and start timeouts, for the start that precedes the power cut.
	IsUntimed bool
	// IsModelled and Lookups, by service, are those of each fake.Attempt.
	IsModelled      bool
	Lookups         map[region.ServiceID][]fake.Dependency
	NodeDirectories []string // indexed by region.NodeID minus 1
	NodeAddresses   []netip.Addr
	Machines        []Machine
}

// Machine locates one agent.
type Machine struct {
	Directory string
	Address   netip.Addr
}

// Write stores the settings for the processes that are started afterwards.
func (s Settings) Write(runtimeDirectory string) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(runtimeDirectory, settingsFile), content, 0o600)
}

func readSettings(runtimeDirectory string) (settings Settings, err error) {
	content, err := os.ReadFile(filepath.Join(runtimeDirectory, settingsFile))
	if err == nil {
		err = json.Unmarshal(content, &settings)
	}
	return settings, err
}

// FormatIdentity returns the supervisor identity that marks the instances of a machine.
func FormatIdentity(runtimeDirectory string, machine region.MachineID) string {
	return fmt.Sprintf("%s/%d", runtimeDirectory, machine)
}
