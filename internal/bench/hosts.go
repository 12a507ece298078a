package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen/internal/clock"
	"lumen/internal/datadir"
	"lumen/internal/plan"
	"lumen/internal/transport"
)

// clockSampleCount round trips estimate the offset of a host's clock, to half of the shortest.
const clockSampleCount = 50

// hostConfig is the first message to a host that has joined. It then acts like a worker, except that
// it answers readings of its clock before the start time, and sends its relays' and its agents' samples.
type hostConfig struct {
	Config   Config
	Machines machineSet
	Files    map[string][]byte // by path within Config.Directory
}

// startHosts gives whole relay groups to each host that joins, so that only relays need the network.
func (c *cluster) startHosts(ctx context.Context, compiled *plan.Plan, sets []machineSet) error {
	listener, err := transport.HostNetwork{}.Listen(ctx, c.config.Endpoint)
	if err != nil {
		return err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	var starting errgroup.Group
	starting.SetLimit(max(1, maxStartingAgents*len(sets)/len(compiled.Machines)))
	for _, machines := range sets {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		host := c.addProcess(connection, &c.relayWorkers)
		c.agentWorkers = append(c.agentWorkers, host)
		starting.Go(func() error {
			files, err := c.readMachineFiles(compiled, machines)
			if err == nil {
				err = host.exchangeMessages(hostConfig{c.config, machines, files}, new(bool))
			}
			if err != nil {
				return fmt.Errorf("start the machines of %s: %w", connection.RemoteAddr(), err)
			}
			return host.measureClockOffset()
		})
	}
	return starting.Wait()
}

func (p *process) exchangeMessages(request, reply any) error {
	if err := p.encoder.Encode(request); err != nil {
		return err
	}
	return p.decoder.Decode(reply)
}

func (p *process) measureClockOffset() error {
	shortest := time.Duration(math.MaxInt64)
	for range clockSampleCount {
		var reading clock.Instant
		sendTime := clock.Now()
		if err := p.exchangeMessages(true, &reading); err != nil {
			return err
		}
		if roundTrip := clock.Now().Sub(sendTime); roundTrip < shortest {
			shortest, p.clockOffset = roundTrip, reading.Sub(sendTime)-roundTrip/2
		}
	}
	return nil
}

// readMachineFiles includes the plan once.
func (c *cluster) readMachineFiles(compiled *plan.Plan, machines machineSet) (map[string][]byte, error) {
	files, relative := map[string][]byte{}, datadir.Layout{}
	root, paths := os.DirFS(c.layout.Root), []string{getPlanPath(relative)}
	for _, id := range slices.Concat(machines.Relays, machines.Others) {
		paths = append(paths, relative.GetMachineDirectory(compiled.Machines[id].Name))
	}
	for _, top := range paths {
		err := fs.WalkDir(root, top, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (entry.Name() != datadir.PlanFile || path == top) {
				files[path], err = fs.ReadFile(root, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

func writeFiles(directory string, files map[string][]byte) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for path, content := range files {
		if err := errors.Join(root.MkdirAll(filepath.Dir(path), 0o700), root.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// JoinRun runs a share of the machines of the Run that listens at endpoint, until that ends.
func JoinRun(ctx context.Context, endpoint netip.AddrPort, executable string) error {
	dialCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var connection net.Conn
	var dialErr error
	if err := waitUntil(dialCtx, func() bool {
		connection, dialErr = transport.HostNetwork{}.Dial(dialCtx, endpoint)
		return dialErr == nil
	}); err != nil {
		return errors.Join(err, dialErr)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	directory, err := os.MkdirTemp("", directoryPattern)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	parent := &process{encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
	var config hostConfig
	if err := parent.decoder.Decode(&config); err != nil {
		return err
	}
	if err := writeFiles(directory, config.Files); err != nil {
		return err
	}
	config.Config.Directory, config.Config.Executable = directory, executable
	c := &cluster{config: config.Config, layout: datadir.Layout{Root: directory}}
	ctx, killWorkers := context.WithCancel(ctx)
	defer c.reapers.Wait()
	defer killWorkers()
	if err := c.startMachines(ctx, config.Machines); err != nil {
		return err
	}
	if err := c.forwardSamples(parent); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, connection) // the final count needs these machines
	return err
}

func (c *cluster) forwardSamples(parent *process) error {
	var message any = true
	for range clockSampleCount {
		if err := parent.exchangeMessages(message, new(bool)); err != nil {
			return err
		}
		message = clock.Now()
	}
	var startTime clock.Instant
	if err := parent.exchangeMessages(message, &startTime); err != nil {
		return err
	}
	_, relays, agents, err := c.collectSamples(startTime)
	if err != nil {
		return err
	}
	return errors.Join(parent.encoder.Encode(relays), parent.encoder.Encode(agents))
}
