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

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// clockSampleCount round trips estimate the offset of a host's clock, to half of the shortest.
const clockSampleCount = 50

// hostConfig is the first message to a host that has joined. It then acts like a worker, except that
// it answers readings of its clock before the start time, and sends its node's samples, or its relays' and its agents'.
type hostConfig struct {
	Config   Config
	Node     string // a ledger node, instead of machines
	Machines machineSet
	Files    map[string][]byte // by path within Config.Directory
}

// acceptHosts returns the connections from Config.NodeHosts, in that order, and from the hosts of machines.
func (c *cluster) acceptHosts(ctx context.Context) (nodeHosts, machineHosts []net.Conn, err error) {
	listener, err := transport.HostNetwork{}.Listen(ctx, c.config.Endpoint)
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	nodeHosts = make([]net.Conn, len(c.config.NodeHosts))
	for len(machineHosts) < c.config.HostCount || slices.Contains(nodeHosts, nil) {
		connection, err := listener.Accept()
		if err != nil {
			return nil, nil, err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		source := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		if index := slices.Index(c.config.NodeHosts, source); index >= 0 && nodeHosts[index] == nil {
			nodeHosts[index] = connection
		} else if len(machineHosts) < c.config.HostCount {
			machineHosts = append(machineHosts, connection)
		} else {
			return nil, nil, fmt.Errorf("accept host %s: it exceeds --hosts %d and is not in --node-hosts", source, c.config.HostCount)
		}
	}
	return nodeHosts, machineHosts, nil
}

// startHosts gives whole relay groups to each host of machines, so that only relays need the network.
func (c *cluster) startHosts(ctx context.Context, compiled *plan.Plan, sets []machineSet) error {
	nodeHosts, machineHosts, err := c.acceptHosts(ctx)
	if err != nil {
		return err
	}
	var relative datadir.Layout
	for index, connection := range nodeHosts {
		name := formatNodeName(index)
		if err := c.startHost(c.addProcess(connection, &c.nodes), hostConfig{Node: name}, relative.GetNodeDirectory(name)); err != nil {
			return fmt.Errorf("start the ledger node of %s: %w", connection.RemoteAddr(), err)
		}
	}
	var starting errgroup.Group
	for index, connection := range machineHosts {
		host, paths := c.addProcess(connection, &c.relayWorkers), []string{getPlanPath(relative)}
		c.agentWorkers = append(c.agentWorkers, host)
		for _, id := range slices.Concat(sets[index].Relays, sets[index].Others) {
			paths = append(paths, relative.GetMachineDirectory(compiled.Machines[id].Name))
		}
		starting.Go(func() error {
			if err := c.startHost(host, hostConfig{Machines: sets[index]}, paths...); err != nil {
				return fmt.Errorf("start the machines of %s: %w", connection.RemoteAddr(), err)
			}
			return nil
		})
	}
	return starting.Wait()
}

// startHost sends the files under paths, and returns once the host's instances are granted.
func (c *cluster) startHost(host *process, config hostConfig, paths ...string) (err error) {
	config.Config = c.config
	if config.Files, err = readFiles(os.DirFS(c.layout.Root), paths); err != nil {
		return err
	}
	if err := host.exchangeMessages(config, new(bool)); err != nil {
		return err
	}
	return host.measureClockOffset()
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

// readFiles includes the plan only from the first path.
func readFiles(root fs.FS, paths []string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, top := range paths {
		err := fs.WalkDir(root, top, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (entry.Name() != datadir.PlanFile || top == paths[0]) {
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

// JoinRun runs a share of the Run that listens at endpoint, until that ends. directory is as in Config.
func JoinRun(ctx context.Context, endpoint netip.AddrPort, executable, directory string) (err error) {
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
	if directory == "" {
		if directory, err = os.MkdirTemp("", directoryPattern); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	} else if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}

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
	if config.Node != "" {
		_, err = c.startProcess(ctx, &c.nodes, workerConfig{Node: config.Node}, 0)
	} else {
		err = c.startMachines(ctx, config.Machines)
	}
	if err != nil {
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
	var start loadStart
	if err := parent.exchangeMessages(message, &start); err != nil {
		return err
	}
	nodes, relays, agents, err := c.collectSamples(start)
	if err != nil {
		return err
	} else if len(nodes) > 0 {
		return parent.encoder.Encode(nodes[0])
	}
	return errors.Join(parent.encoder.Encode(relays), parent.encoder.Encode(agents))
}
