// Package wait is the local protocol of lumen wait. An agent serves a directory with a Unix socket and a
// marker of its open gate. A caller sends one Request, and keeps the connection until the agent releases it.
package wait

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/podprobe"
)

// DefaultDirectory is where an agent and its callers meet.
const DefaultDirectory = "/run/lumen"

const (
	socketName     = "wait.sock"
	gateMarkerName = "gate-open"
	pollInterval   = 100 * time.Millisecond
	// maxReleaseAge bounds the time between the agent's check of a start and the caller's return (P1).
	maxReleaseAge = time.Second
	// releaseMessage is all that an agent ever sends.
	releaseMessage  = 'G'
	maxUIDLength    = 36
	maxProbesLength = 4096 // as in the admission policy
)

// Request is a JSON object.
type Request struct {
	Service string `json:"service"`
	ID      string `json:"id"`
	// Address and Port, if set, replace those of the plan in the instance's probe.
	Address netip.Addr `json:"address,omitzero"`
	Port    uint16     `json:"port,omitempty"`
	// HostPorts is a manifest.HostPorts.
	HostPorts string `json:"host_ports,omitempty"`
	// UID, OwnerKind and Probes are those of a pod. Probes is a podprobe.Pod.
	UID       string `json:"uid,omitempty"`
	OwnerKind string `json:"owner_kind,omitempty"`
	Probes    string `json:"probes,omitempty"`
	// Revision selects one of the Revisions of the service's probe.
	Revision string `json:"revision,omitempty"`
	// Namespace lets the agent notice the deletion of a pod without a cgroup.
	Namespace NetworkNamespace `json:"network_namespace,omitzero"`
	// Process is the calling one if HasCommand, and otherwise its parent. A stored notice has no peer that could show it.
	Process Process `json:"process,omitzero"`
	// HasCommand means that the calling process becomes the instance.
	HasCommand bool `json:"has_command,omitempty"`
	// HasExited makes the request a notice that nothing of the caller's last start runs. It gets no reply.
	HasExited bool `json:"has_exited,omitempty"`
	// HasPassed makes the request a notice that the caller has passed the open gate.
	HasPassed bool `json:"has_passed,omitempty"`
	// IsStored means that the notice is also a file, which the agent takes in its place.
	IsStored bool `json:"is_stored,omitempty"`
}

// Validate checks the names, which reach the ledger and operators' terminals, and the UID, which becomes part of a path.
func (r Request) Validate() error {
	for _, field := range [][2]string{{"service", r.Service}, {"ID", r.ID}} {
		if text := field[1]; text == "" || len(text) > ledger.MaxCallerNameLength || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("invalid %s %.80q; expected 1 to %d bytes of UTF-8 without control characters", field[0], text, ledger.MaxCallerNameLength)
		}
	}
	if r.OwnerKind != "" && !input.IsValidName(r.OwnerKind) {
		return fmt.Errorf("invalid %s %.80q; expected the kind of a Kubernetes object", manifest.OwnerKindVariable, r.OwnerKind)
	}
	if strings.Trim(r.UID, "0123456789abcdef-") != "" || len(r.UID) > maxUIDLength {
		return fmt.Errorf("invalid %s %.80q; expected the metadata.uid of a pod", manifest.PodUIDVariable, r.UID)
	}
	return nil
}

// SetProbes leaves Probes empty after an error, so that the probe of the plan applies.
func (r *Request) SetProbes(encoded string) error {
	if len(encoded) > maxProbesLength {
		return fmt.Errorf("%s has %d bytes; expected at most %d", manifest.PodProbesVariable, len(encoded), maxProbesLength)
	}
	if _, err := podprobe.Parse(encoded, r.Address); err != nil && encoded != "" {
		return fmt.Errorf("invalid %s: %w", manifest.PodProbesVariable, err)
	}
	r.Probes = encoded
	return nil
}

// MarkGateOpen lets every caller pass for the rest of the boot, with or without an agent.
func MarkGateOpen(directory string, bootID region.BootID) error {
	path := filepath.Join(directory, gateMarkerName)
	if marked, _ := os.Readlink(path); marked == string(bootID) {
		return nil
	}
	return renameio.Symlink(string(bootID), path)
}

// IsGateOpen accepts any marker on a tmpfs, which cannot be from an earlier boot: a sandbox may have a boot ID of its own.
func IsGateOpen(directory string, bootID region.BootID) bool {
	marked, err := os.Readlink(filepath.Join(directory, gateMarkerName))
	var fileSystem unix.Statfs_t
	return err == nil && (marked == string(bootID) || unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC)
}

// AwaitRelease returns nil once the start is granted or the machine's gate is open. It outlasts absent and restarted
// agents, because a supervisor backs off after a failure. onStatus receives each new reason for the wait.
func AwaitRelease(ctx context.Context, directory string, bootID region.BootID, request Request, onStatus func(string)) error {
	lastStatus := ""
	noteStatus := func(status string) {
		if status != lastStatus {
			lastStatus = status
			onStatus(status)
		}
	}
	for !IsGateOpen(directory, bootID) {
		sendTime := clock.Now()
		connection, err := sendRequest(directory, request)
		if err != nil {
			noteStatus(fmt.Sprintf("waiting for the agent: %v", err))
		} else {
			noteStatus(fmt.Sprintf("waiting for a grant, or for lumen handover; lumen explain %s says why", request.Service))
			isReleased := readRelease(connection, sendTime, func() bool { return ctx.Err() == nil && !IsGateOpen(directory, bootID) })
			connection.Close()
			if isReleased {
				return nil
			}
		}
		if !IsGateOpen(directory, bootID) && !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the start is not granted: %w", context.Cause(ctx))
		}
	}
	request.HasPassed = true
	_ = SendNotice(directory, request) // it only tells the agent where to probe
	return nil
}

// sendRequest does not block: a full backlog is an error, and a request fits the socket's buffer.
func sendRequest(directory string, request Request) (net.Conn, error) {
	connection, err := net.Dial("unix", filepath.Join(directory, socketName))
	if err != nil {
		return nil, err
	}
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// readRelease ignores a release that may be older than maxReleaseAge, as after a pause of this process. The
// next call has the agent check the start again. No release had been sent at checkTime.
func readRelease(connection net.Conn, checkTime clock.Instant, mayContinue func() bool) bool {
	for message := make([]byte, 1); mayContinue(); {
		readTime := clock.Now()
		_ = connection.SetReadDeadline(time.Now().Add(pollInterval)) // the read reports a closed connection
		if _, err := connection.Read(message); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err == nil && message[0] == releaseMessage && clock.Now().Sub(checkTime) <= maxReleaseAge
		}
		checkTime = readTime
	}
	return false
}
