package supervisor

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
)

// A savedConfig is the part of Config that a shutdown needs if the agent's plan or certificate is damaged.
type savedConfig struct {
	Identity    string     `json:"identity"`
	MachineName string     `json:"machine_name"`
	Address     netip.Addr `json:"address"`
}

func (c *Config) getSavedPath() string {
	return filepath.Join(c.Directory, "machine")
}

func (c *Config) saveMachine() error {
	encoded, _ := json.Marshal(savedConfig{c.Identity, c.MachineName, c.Address}) // plain data
	return writeChecksummedLine(c.getSavedPath(), encoded)
}

// RestoreMachine sets Identity, MachineName and Address to those of the last Open in c.Directory.
func (c *Config) RestoreMachine() error {
	content, err := os.ReadFile(c.getSavedPath())
	if err != nil {
		return err
	}
	var saved savedConfig
	if content, err = decodeChecksummedLine(content); err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.getSavedPath(), err)
	}
	c.Identity, c.MachineName, c.Address = saved.Identity, saved.MachineName, saved.Address
	return nil
}
