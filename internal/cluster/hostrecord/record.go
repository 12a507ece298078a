// Package hostrecord records the events of one ledger node or agent in a file (--record), for lumen merge.
// It is the only part of a rehearsal that lumend links, and it knows no scenario.
package hostrecord

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/server"
)

const (
	// Version is that of the record format.
	Version = 1
	// Suffix ends the name of a record file.
	Suffix = ".record"
	// recordedLookupInterval also bounds how much earlier than its process a record ends.
	recordedLookupInterval = 200 * time.Millisecond
)

// Header is the first line, in JSON, of the record of one process. Encoded events follow it.
type Header struct {
	Version int              `json:"version"`
	Cluster pki.Fingerprint  `json:"cluster"`
	Node    region.NodeID    `json:"node"` // 0 for an agent
	Machine region.MachineID `json:"machine"`
	Run     int              `json:"run"`     // counts the processes of this node or machine
	BootID  region.BootID    `json:"boot_id"` // identifies the clock
}

// recordFile receives the events of one lumen server or lumen agent.
type recordFile struct {
	header Header
	logger *slog.Logger

	mutex  sync.Mutex
	file   *os.File
	buffer []byte
	err    error
}

func createRecord(recordDirectory, dataDirectory string, bootID region.BootID, logger *slog.Logger) (*recordFile, error) {
	credentials, err := pki.LoadCredentials(dataDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(recordDirectory, 0o700); err != nil {
		return nil, err
	}
	r := &recordFile{header: Header{Version: Version, Cluster: credentials.Fingerprint(), BootID: bootID}, logger: logger}
	var name string
	if node, isNode := credentials.Identity().NodeID(); isNode {
		r.header.Node, name = node, fmt.Sprint("node-", node)
	} else {
		r.header.Machine, _ = credentials.Identity().MachineID()
		name = fmt.Sprint("machine-", r.header.Machine)
	}
	for err = fs.ErrExist; errors.Is(err, fs.ErrExist); {
		r.header.Run++
		// An event that a power cut loses, after its effect has left the host, would look like a broken promise.
		path := filepath.Join(recordDirectory, fmt.Sprintf("%s-%d%s", name, r.header.Run, Suffix))
		r.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|unix.O_DSYNC, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.NewEncoder(r.file).Encode(r.header), unix.Syncfs(int(r.file.Fd()))); err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	return r, nil
}

// recordEvent does not stop the process after a failed write: the recovery matters more than its record.
func (r *recordFile) recordEvent(event history.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return
	}
	event.Time = clock.Now()
	r.buffer = history.AppendEvent(r.buffer, event)
	if event.Kind == history.ReportApplied {
		return // its EntryApplied follows
	}
	_, r.err = r.file.Write(r.buffer)
	if r.err != nil {
		r.logger.Error("recording stopped", "error", r.err)
	}
	r.buffer = r.buffer[:0]
}

// RunServer is server.Run with a new record in recordDirectory.
func RunServer(ctx context.Context, config server.Config, bootID region.BootID, recordDirectory string) error {
	record, err := createRecord(recordDirectory, config.Directory, bootID, config.Logger)
	if err != nil {
		return err
	}
	defer record.file.Close()
	config.Recorder, config.RecordsReports = record.recordEvent, true
	return server.Run(ctx, config)
}

// RunAgent is agent.Run with a new record in recordDirectory, and a client that looks up services.
func RunAgent(ctx context.Context, config agent.Config, recordDirectory string) error {
	record, err := createRecord(recordDirectory, config.Directory, config.BootID, config.Logger)
	if err != nil {
		return err
	}
	defer record.file.Close()
	rehearsal := agent.Rehearsal{Recorder: record.recordEvent, RecordsStarts: true, Store: discovery.NewStore()}

	var client sync.WaitGroup
	defer client.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client.Go(func() {
		var compiled *plan.Plan
		for compiled == nil && clock.Sleep(ctx, recordedLookupInterval) {
			rehearsal.Store.Read(func(view *readyset.View) {
				if view != nil {
					compiled = view.Plan()
				}
			})
		}
		if compiled != nil {
			lookups := NewLookupClient(compiled, record.recordEvent)
			lookups.address = config.DiscoveryAddress
			lookups.sendLoad(ctx, uint64(record.header.Machine), recordedLookupInterval, record.header.Machine, 1)
		}
	})
	return agent.RunRehearsal(ctx, config, rehearsal)
}
