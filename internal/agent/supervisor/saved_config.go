package supervisor

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/base/region"
)

// A savedConfig is the part of Config that a shutdown needs if the agent's plan or certificate is damaged.
type savedConfig struct {
	Identity    string     `json:"identity"`
	MachineName string     `json:"machine_name"`
	Address     netip.Addr `json:"address"`
	// BootID is saved before the first record of a boot, so it dates the records that are unreadable.
	BootID region.BootID `json:"boot_id"`
}

func (c *Config) getSavedPath() string {
	return filepath.Join(c.Directory, "machine")
}

func (c *Config) saveMachine() error {
	encoded, _ := json.Marshal(savedConfig{c.Identity, c.MachineName, c.Address, c.BootID}) // plain data
	return writeChecksummedLine(c.getSavedPath(), encoded)
}

func (c *Config) readMachine() (saved savedConfig, _ error) {
	content, err := os.ReadFile(c.getSavedPath())
	if err != nil {
		return saved, err
	}
	if content, err = decodeChecksummedLine(content); err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		return saved, fmt.Errorf("%s: %w", c.getSavedPath(), err)
	}
	return saved, nil
}

// RestoreMachine sets Identity, MachineName and Address to those of the last Open in c.Directory.
func (c *Config) RestoreMachine() error {
	saved, err := c.readMachine()
	if err == nil {
		c.Identity, c.MachineName, c.Address = saved.Identity, saved.MachineName, saved.Address
	}
	return err
}
