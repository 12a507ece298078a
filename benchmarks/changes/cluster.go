package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	logTimeout, logPollInterval       = 2 * time.Minute, 10 * time.Millisecond
	handoverTimeout, maxHandoverCount = 10 * time.Second, 6
)

// host is the process of a ledger node or an agent.
type host struct {
	directory, logPath string
	command            *exec.Cmd
}

type cluster struct {
	nodes, agents []host
	operator      *client.Operator
}

func startHost(hosts *[]host, subcommand, directory string, flags ...string) error {
	h := host{directory: filepath.Join(*outputDirectory, directory), logPath: filepath.Join(*outputDirectory, filepath.Base(directory)+".log")}
	log, err := os.Create(h.logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	h.command = exec.Command(*binaryPath, append([]string{subcommand, h.directory}, flags...)...)
	h.command.Stdout, h.command.Stderr = log, log
	if err := h.command.Start(); err != nil {
		return err
	}
	*hosts = append(*hosts, h)
	return nil
}

// startHosts runs the first agentCount machines, of which the first is the relay of the others.
func (c *cluster) startHosts(ctx context.Context, declared *manifest.Manifest) (err error) {
	if _, err := datadir.Create(*outputDirectory, declared, plan.Compile(declared)); err != nil {
		return err
	}
	for _, node := range declared.Orchestrator.Nodes {
		if err := startHost(&c.nodes, "server", "nodes/"+node.Name); err != nil {
			return err
		}
	}
	configPath := filepath.Join(*outputDirectory, "operator.yaml")
	for _, machine := range declared.Machines[:agentCount] {
		waitDirectory := filepath.Join(*outputDirectory, "wait-"+machine.Name)
		if err := startHost(&c.agents, "agent", "machines/"+machine.Name, "--discovery-address", machine.Address.String(), "--wait-directory", waitDirectory); err != nil {
			return err
		}
	}
	c.operator, err = client.NewOperator(configPath)
	if err != nil {
		return err
	}
	// With most machines silent, the first registration of an agent ends standby again.
	for range maxHandoverCount {
		if err = c.handOver(ctx, configPath); err == nil {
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
		log, err := os.ReadFile(waiting[0].logPath)
		switch {
		case err != nil:
			return err
		case bytes.Contains(log, []byte(text)):
			waiting = waiting[1:]
		case !clock.Sleep(ctx, logPollInterval):
			return fmt.Errorf("%s lacks %q: %w", waiting[0].logPath, text, ctx.Err())
		}
	}
	return nil
}

func (c *cluster) stopHosts() {
	for _, h := range append(c.agents, c.nodes...) {
		_ = h.command.Process.Signal(syscall.SIGTERM) // it may have exited
		_ = h.command.Wait()
	}
}
