package manifest

import (
	"net/netip"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/manifest/input"
)

// The limits of execve(2).
const (
	// maxArgumentBytes bounds one argument or NAME=value with its terminator: MAX_ARG_STRLEN, with pages of 4 KiB.
	maxArgumentBytes = 128 << 10
	// maxCommandBytes bounds all of them with their pointers: a quarter of the default stack limit.
	maxCommandBytes = 2 << 20
)

const peersVariable = "LUMEN_PEERS"

// FormatPeer returns one member of LUMEN_PEERS: ADDRESS:PORT, or ADDRESS without a port.
func FormatPeer(address netip.Addr, port uint16) string {
	if port == 0 {
		return address.String()
	}
	return netip.AddrPortFrom(address, port).String()
}

// checkCommandSizes refuses a service that the kernel would never launch. It quotes no argument or variable.
func (l *loader) checkCommandSizes(service *Service, record input.Record) {
	const pointerBytes = 8
	peersBytes := l.measurePeers(service)
	if size := len(peersVariable+"=") + peersBytes + 1; size > maxArgumentBytes {
		record.Get("start_together").Reportf("service %.80q has %d members, so %s takes %d bytes, and Linux allows %d for one variable; split the group",
			service.Name, len(service.Instances), peersVariable, size, maxArgumentBytes)
		return
	}
	measureTexts := func(key string, texts []string) (totalBytes int) {
		const reference = "${" + peersVariable + "}"
		for _, text := range texts {
			size := len(text) + strings.Count(text, reference)*(peersBytes-len(reference)) + 1
			if size > maxArgumentBytes {
				record.Get(key).Reportf("an entry of %s takes %d bytes, and Linux allows %d", key, size, maxArgumentBytes)
			}
			totalBytes += size + pointerBytes
		}
		return totalBytes
	}
	launch := &service.Launch
	var variables []string
	for name, value := range launch.Env {
		variables = append(variables, name+"="+value)
	}
	slices.Sort(variables)
	totalBytes := peersBytes + measureTexts("env", variables) +
		max(measureTexts("command", launch.Command), measureTexts("stop_command", launch.StopCommand), measureTexts("probe", launch.Probe.Command),
			measureTexts("prepare", launch.PrepareCommand))
	if totalBytes > maxCommandBytes {
		l.errors.Addf(service.Position, "the arguments and env of service %.80q take %d bytes, and Linux allows %d", service.Name, totalBytes, maxCommandBytes)
	}
}

// measurePeers returns the length of the value of LUMEN_PEERS.
func (l *loader) measurePeers(service *Service) (size int) {
	if service.StartTogether == TogetherNone {
		return 0
	}
	for _, member := range service.Instances {
		if int(member.Machine) < len(l.manifest.Machines) { // Otherwise the machine's name has been reported.
			size += len(FormatPeer(l.manifest.Machines[member.Machine].Address, member.Port)) + len(",")
		}
	}
	return max(0, size-len(","))
}
