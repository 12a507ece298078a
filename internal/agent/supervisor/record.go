package supervisor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
)

const recordVersion = 1

// A record is the saved state of an instance's newest attempt. Its file's first line is a CRC-32,
// a space and JSON. It is never synced: it matters only within one boot, and the page cache
// outlives the agent. A zero instant means that the timer is not set.
type record struct {
	Version    int               `json:"version"`
	Identity   identityHash      `json:"identity_hash"`
	BootID     region.BootID     `json:"boot_id"`
	Instance   region.InstanceID `json:"instance"`
	Generation region.Generation `json:"generation"`
	Phase      region.Phase      `json:"phase"`
	PID        int               `json:"pid"` // 0 while the launch is only intended
	StartTicks uint64            `json:"start_ticks"`
	StartedAt  clock.Instant     `json:"started_at"`
	WasReady   bool              `json:"was_ready"`
	TimeoutAt  clock.Instant     `json:"timeout_at"` // the end of start_timeout
	WarmAt     clock.Instant     `json:"warm_at"`    // the end of warmup
	KillAt     clock.Instant     `json:"kill_at"`    // the end of stop_timeout; set once a stop is decided

	Sequence     uint64 `json:"sequence,omitempty"`      // orders the records of one grant
	OutputInode  uint64 `json:"output_inode,omitempty"`  // of its outputPipe
	HasSucceeded bool   `json:"has_succeeded,omitempty"` // its command has exited with status 0

	ReadyAt       clock.Instant `json:"ready_at,omitempty"`        // of the first readiness, if an agent saw the start
	UnreadyAt     clock.Instant `json:"unready_at,omitempty"`      // when readiness ends unless a probe succeeds
	SignaledAt    clock.Instant `json:"signaled_at,omitempty"`     // the processes of that time have got SIGTERM
	PreemptedAt   clock.Instant `json:"preempted_at,omitempty"`    // when an advisory preemption sent SIGTERM
	CleanupKillAt clock.Instant `json:"cleanup_kill_at,omitempty"` // the end of stop_timeout, if KillAt sets none
	Notification  notifyState   `json:"notification,omitzero"`     // a new state holder does not have it

	// IsLaunchPending means that the agent has not seen the execve of the command succeed.
	IsLaunchPending bool `json:"is_launch_pending,omitempty"`
	// IsLaunchUnknown means that only the ledger has the grant, so that its command may never have run.
	IsLaunchUnknown bool `json:"is_launch_unknown,omitempty"`
	// UsesPlanProbe means that the probe of the active plan has replaced that of the grant; see followPlanProbe.
	UsesPlanProbe bool `json:"uses_plan_probe,omitempty"`

	// Address is the LUMEN_ADDRESS of the launch.
	Address netip.Addr `json:"address,omitzero"`

	// DirectoryName locates the data directory and the log of the grant, whatever plan follows.
	DirectoryName string `json:"directory_name,omitempty"`

	// IsProbeUnverified means that the probe may be of a later plan than the process, and has never succeeded. Its failures prove nothing.
	IsProbeUnverified bool `json:"is_probe_unverified,omitempty"`

	// IsKillPostponed means that CleanupKillAt includes the time for late workers.
	IsKillPostponed bool `json:"is_kill_postponed,omitempty"`
	// IsStopTemporary means that no stop order has set KillAt, so the instance is to start again.
	IsStopTemporary bool `json:"is_stop_temporary,omitempty"`
	// IsStopWithdrawn means that a handover has ended the retries of stop_command. Only a stop order begins them again.
	IsStopWithdrawn bool `json:"is_stop_withdrawn,omitempty"`

	Senders          senderRule       `json:"senders,omitzero"`
	ForeignListeners foreignListeners `json:"foreign_listeners,omitzero"`
	Caller           CallerRecord     `json:"caller,omitzero"`
}

func (r record) getGrant() region.Grant {
	return region.Grant{Instance: r.Instance, Generation: r.Generation}
}

func (r record) getState() region.InstanceState {
	return region.InstanceState{Grant: r.getGrant(), Phase: r.Phase}
}

// computePhase returns the present phase of an attempt that is past PhaseStarting.
func (r record) computePhase(isReady bool) region.Phase {
	switch isWarming := clock.Now() < r.WarmAt; {
	case isWarming && isReady:
		return region.PhaseWarming
	case isWarming:
		return region.PhaseWarmingUnready
	case isReady:
		return region.PhaseRunning
	default:
		return region.PhaseUnready
	}
}

func (s *Supervisor) newRecord(grant region.Grant, phase region.Phase) record {
	return record{
		Version: recordVersion, Identity: s.identity, BootID: s.config.BootID,
		Instance: grant.Instance, Generation: grant.Generation, Phase: phase, StartedAt: clock.Now(), Address: s.config.Address,
	}
}

func formatChecksum(content []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(content)) }

func writeRecord(path string, r record) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return writeChecksummedLine(path, content)
}

// writeChecksummedLine overwrites the file's start with one write, which SIGKILL cannot tear within
// one page. The rest of a longer, earlier line may follow the newline.
func writeChecksummedLine(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s %s\n", formatChecksum(content), content)
	return errors.Join(err, file.Close())
}

func readRecord(path string) (record, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(content)
}

func decodeChecksummedLine(content []byte) ([]byte, error) {
	line, _, _ := bytes.Cut(content, []byte("\n"))
	checksum, encoded, _ := bytes.Cut(line, []byte(" "))
	if string(checksum) != formatChecksum(encoded) {
		return nil, errors.New("checksum mismatch")
	}
	return encoded, nil
}

func decodeRecord(content []byte) (record, error) {
	encoded, err := decodeChecksummedLine(content)
	if err != nil {
		return record{}, err
	}
	return decodeRecordJSON(encoded)
}

// decodeRecordJSON also returns what it understands of a record of another version.
func decodeRecordJSON(encoded []byte) (record, error) {
	var r record
	err := json.Unmarshal(encoded, &r)
	return r, cmp.Or(diskformat.CheckVersion(r.Version, recordVersion), err)
}

// loadRecords returns the intact records of this identity and boot. It removes those that are damaged, and those of
// another boot that no launch will overwrite. To create a file costs several times as much as to overwrite it.
func (s *Supervisor) loadRecords() (map[region.InstanceID]record, error) {
	directory := filepath.Join(s.config.Directory, stateDirectoryName)
	creationError := os.MkdirAll(directory, directoryMode)
	entries, err := os.ReadDir(directory)
	if err != nil {
		s.config.Logger.Warn("cannot read the state directory", "error", errors.Join(creationError, err))
	}
	damageLevel := slog.LevelDebug // a power cut tears the files of its boot
	if saved, _ := s.config.readMachine(); saved.BootID == s.config.BootID {
		damageLevel = slog.LevelWarn
	}
	records, formerStates := map[region.InstanceID]record{}, map[region.InstanceID]savedState{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordSuffix {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if r, err := readRecord(path); errors.Is(err, diskformat.ErrVersion) {
			if r.BootID == "" || r.BootID == s.config.BootID { // one of an earlier boot must not prevent a cold start
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		} else if err != nil {
			s.config.Logger.Log(context.Background(), damageLevel, "discarding a damaged state file", "path", path, "error", errors.Join(err, os.Remove(path)))
		} else if r.BootID != s.config.BootID {
			formerStates[r.Instance] = savedState{record: r}
		} else if r.Identity == s.identity {
			records[r.Instance] = r
		}
	}
	s.assignLegacyDirectories(formerStates, nil) // the upgrade may have taken effect with this boot
	for instance := range formerStates {
		if _, isPlanned := s.getSpecs()[instance]; !isPlanned || instance.IsReplacement() {
			s.buildPaths(instance).removeStateFiles()
		}
	}
	return records, nil
}
