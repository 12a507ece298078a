package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/localcluster"
)

const (
	logTimeout, logPollInterval       = 2 * time.Minute, 10 * time.Millisecond
	handoverTimeout, maxHandoverCount = 10 * time.Second, 6
)

type cluster struct {
	daemons       localcluster.Daemons
	nodes, agents []string           // data directories
	cpuSeconds    map[string]float64 // by directory, at the last sample
	operator      *client.Operator
}

// startHosts runs the first agentCount machines, of which the first is the relay of the others.
func (c *cluster) startHosts(ctx context.Context, declared *manifest.Manifest) (err error) {
	layout, err := datadir.Create(*outputDirectory, declared, plan.Compile(declared))
	if err != nil {
		return err
	}
	c.daemons.Program, c.cpuSeconds = []string{*daemonPath}, map[string]float64{}
	for _, node := range declared.Orchestrator.Nodes {
		directory := layout.GetNodeDirectory(node.Name)
		c.nodes = append(c.nodes, directory)
		if err := c.daemons.Start("server", directory); err != nil {
			return err
		}
	}
	configPath := layout.GetOperatorConfigPath()
	for _, machine := range declared.Machines[:agentCount] {
		waitDirectory := filepath.Join(*outputDirectory, "wait-"+machine.Name)
		directory := layout.GetMachineDirectory(machine.Name)
		c.agents = append(c.agents, directory)
		if err := c.daemons.Start("agent", directory, "--discovery-address", machine.Address.String(), "--wait-directory", waitDirectory); err != nil {
			return err
		}
	}
	c.operator, err = client.NewOperator(configPath)
	if err != nil {
		return err
	}
	// With most machines silent, the first registration of an agent ends standby again.
	for range maxHandoverCount {
		err = c.handOver(ctx, configPath)
		if err == nil {
			break
		}
	}
	return err
}

func (c *cluster) handOver(ctx context.Context, configPath string) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	handover := exec.CommandContext(ctx, *binaryPath, "handover", "--force", "--reason", "benchmark")
	handover.Env = append(os.Environ(), "LUMEN_CONFIG="+configPath)
	if output, err := handover.CombinedOutput(); err != nil {
		return fmt.Errorf("lumen handover: %w: %s", err, output)
	}
	return c.waitForAgents(ctx, "gate open")
}

// waitForAgents returns once the log of each agent contains text.
func (c *cluster) waitForAgents(ctx context.Context, text string) error {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	for waiting := c.agents; len(waiting) > 0; {
		logPath := c.daemons.GetLogPath(waiting[0])
		log, err := os.ReadFile(logPath)
		switch {
		case err != nil:
			return err
		case bytes.Contains(log, []byte(text)):
			waiting = waiting[1:]
		case !clock.Sleep(ctx, logPollInterval):
			return fmt.Errorf("%s lacks %q: %w", logPath, text, ctx.Err())
		}
	}
	return nil
}
