package supervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// holderWriteTimeout bounds the delay of a report while the state holder is absent or paused.
	holderWriteTimeout = 50 * time.Millisecond
	// flushTimeout bounds the delay of Close while the disk hangs.
	flushTimeout = 2 * time.Second
)

// A savedState is what the next agent needs of an attempt. One copy goes to the state holder and one
// to the state files. Either suffices, and nothing waits for the disk.
type savedState struct {
	record record
	spec   *Spec // nil if unknown
	grant  heldGrant
	// isHeld means that the state holder had this generation. A state file may be arbitrarily old.
	isHeld bool
	// isDeleted asks the writers to drop their copies.
	isDeleted bool
	// retainsHolder keeps the state holder running as an open grant does.
	retainsHolder bool
}

// grantSettings are the settings with which a grant was launched. They judge its process, whatever plan follows.
type grantSettings struct {
	Version    int               `json:"version"`
	BootID     region.BootID     `json:"boot_id"`
	Generation region.Generation `json:"generation"`
	Spec       Spec              `json:"spec"`
}

// takeSettings returns the encoded settings, or nil if none are needed or written has their generation.
func (s savedState) takeSettings(written map[region.InstanceID]region.Generation) []byte {
	r := s.record
	if s.isDeleted {
		delete(written, r.Instance)
	}
	if s.spec == nil || !r.Phase.IsOpen() || written[r.Instance] == r.Generation {
		return nil
	}
	written[r.Instance] = r.Generation
	encoded, _ := json.Marshal(grantSettings{recordVersion, r.BootID, r.Generation, *s.spec}) // plain data
	return encoded
}

// decodeSettings returns nil unless encoded holds the settings of the grant of r.
func decodeSettings(encoded []byte, r record) *Spec {
	var settings grantSettings
	if json.Unmarshal(encoded, &settings) != nil || settings.BootID != r.BootID || settings.Generation != r.Generation {
		return nil
	}
	return &settings.Spec
}

func (s savedState) buildEntry(settings []byte) *heldEntry {
	encoded, _ := json.Marshal(s.record) // plain data
	entry := &heldEntry{Instance: s.record.Instance, IsOpen: s.record.Phase.IsOpen() || s.retainsHolder, PID: s.record.PID, Record: encoded, Settings: settings, IsDeleted: s.isDeleted, Grant: s.grant}
	if s.spec != nil && s.spec.isExternal() {
		entry.PID = 0
	}
	return entry
}

// queueRecord returns a channel that is closed once the state holder has the record.
func (a *attempt) queueRecord() <-chan struct{} {
	a.record.Sequence++
	a.record.Notification = a.getNotification()
	state := savedState{record: a.record, grant: heldGrant{
		Boot: a.supervisor.boot, Grant: a.grant, Senders: a.record.Senders, SuccessPath: a.paths.success, SuccessToken: a.formatSuccessToken(),
	}}
	if a.hasSpec {
		state.spec = new(a.spec)
	}
	if a.spec.Probe.Kind == manifest.ProbeNotify {
		state.grant.NotificationPath = a.paths.getNotification()
	}
	a.supervisor.stateFiles.put(a.grant.Instance, state)
	return a.supervisor.holder.states.put(a.grant.Instance, state)
}

// saveRecord normally returns when the record would survive the agent, and never waits for long.
func (a *attempt) saveRecord() {
	select {
	case <-a.queueRecord():
	case <-time.After(holderWriteTimeout):
	}
}

// startWriters takes the session with an earlier agent's holder, or nil.
func (s *Supervisor) startWriters(session *holderSession) {
	ctx, cancel := context.WithCancel(context.Background())
	var holderWriter sync.WaitGroup
	holderWriter.Go(func() { s.holder.run(ctx, session) })
	go s.writeStateFiles(ctx)
	s.stopWriters = sync.OnceFunc(func() {
		flushContext, cancelFlush := context.WithTimeout(ctx, flushTimeout)
		defer cancelFlush()
		_ = awaitSignal(flushContext, s.holder.states.flush()) // either copy suffices
		_ = awaitSignal(flushContext, s.stateFiles.flush())
		cancel()
		holderWriter.Wait()
	})
}

// writeStateFiles carries on after a failure, because the holder and the marker remain.
func (s *Supervisor) writeStateFiles(ctx context.Context) {
	if err := s.config.saveMachine(); err != nil {
		s.config.Logger.Warn("cannot save the identity of the machine", "error", err)
	}
	settingsOf := map[region.InstanceID]region.Generation{}
	_ = s.stateFiles.drain(ctx, func(state savedState) error {
		paths := s.buildPaths(state.record.Instance)
		var err error
		if settings := state.takeSettings(settingsOf); settings != nil {
			err = writeChecksummedLine(paths.getSettings(), settings)
		}
		if state.isDeleted {
			paths.removeStateFiles()
		} else if err == nil {
			err = writeRecord(paths.record, state.record)
		}
		if err != nil {
			s.config.Logger.Warn("cannot save the state of an instance", "error", err)
			delete(settingsOf, state.record.Instance)
			_ = os.Remove(paths.record) // an outdated record could apply start_timeout to a ready process
		}
		return nil
	})
}

// loadStates merges the state files with the holder's entries. Of two records it takes the later.
func (s *Supervisor) loadStates(entries []heldEntry) (map[region.InstanceID]savedState, error) {
	records, err := s.loadRecords()
	if err != nil {
		return nil, err
	}
	states := map[region.InstanceID]savedState{}
	for instance, r := range records {
		states[instance] = savedState{record: r}
	}
	for _, entry := range entries {
		r, err := decodeRecordJSON(entry.Record)
		if r.BootID != s.config.BootID {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("record of instance %d in %s: %w", entry.Instance, holderName, err)
		}
		stored, isStored := records[r.Instance]
		if isStored && stored.Generation > r.Generation {
			continue
		}
		if isStored && stored.Generation == r.Generation && stored.Sequence >= r.Sequence {
			r = stored
		}
		states[r.Instance] = savedState{record: r, spec: decodeSettings(entry.Settings, r), isHeld: true}
	}
	return states, nil
}

// readSettings returns the settings of the grant of r from its state file, or nil.
func (s *Supervisor) readSettings(r record) *Spec {
	content, _ := os.ReadFile(s.buildPaths(r.Instance).getSettings())
	encoded, _ := decodeChecksummedLine(content)
	return decodeSettings(encoded, r)
}

func (p instancePaths) getSettings() string {
	return p.record[:len(p.record)-len(recordSuffix)] + ".settings"
}

func (p instancePaths) getNotification() string {
	return p.record[:len(p.record)-len(recordSuffix)] + ".notification"
}
