package manifest

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

const (
	documentFileName  = "region.yaml"
	machinesFileName  = "machines.csv"
	instancesFileName = "instances.csv"
)

// Write stores a valid manifest as region.yaml, machines.csv and instances.csv in directory, which
// it creates, and returns the path of region.yaml. It omits defaults. Load returns an equal
// manifest, except for positions.
func Write(directory string, declared *Manifest) (manifestPath string, err error) {
	if err := input.WriteFile(filepath.Join(directory, instancesFileName), declared.writeInstances); err != nil {
		return "", fmt.Errorf("write manifest: %w", err)
	}
	return filepath.Join(directory, documentFileName), WriteVariant(directory, "", declared)
}

// WriteVariant stores a manifest that shares the instances.csv of directory. Its other files' names begin with prefix.
func WriteVariant(directory, prefix string, declared *Manifest) error {
	if err := errors.Join(
		input.WriteFile(filepath.Join(directory, prefix+machinesFileName), declared.writeMachines),
		input.WriteFile(filepath.Join(directory, prefix+documentFileName), func(writer *bufio.Writer) { declared.writeDocument(writer, prefix) }),
	); err != nil {
		return fmt.Errorf("write manifest: %w", err)
	}
	return nil
}

// FindOverwrittenPath returns one of paths that Write to directory would change, also through a link, or "".
func FindOverwrittenPath(directory string, paths []string) string {
	for _, name := range []string{documentFileName, machinesFileName, instancesFileName} {
		output, err := os.Stat(filepath.Join(directory, name))
		if err != nil {
			continue
		}
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && os.SameFile(info, output) {
				return path
			}
		}
	}
	return ""
}

func (m *Manifest) writeDocument(writer *bufio.Writer, prefix string) {
	m.writeHeader(writer)
	fmt.Fprintf(writer, "machines_file: %s\ninstances_file: %s\nservices:\n", prefix+machinesFileName, instancesFileName)
	for id := range m.Services {
		fmt.Fprint(writer, m.formatService(&m.Services[id]))
	}
}

// writeHeader writes the keys that precede the machines and services.
func (m *Manifest) writeHeader(writer *bufio.Writer) {
	fmt.Fprintf(writer, "version: %d\nregion: %s\n", input.FormatVersion, input.FormatString(m.Region))
	fmt.Fprint(writer, "orchestrator:\n  nodes:\n")
	for _, node := range m.Orchestrator.Nodes {
		var fields fieldList
		fields.add("name", input.FormatString(node.Name))
		fields.add("address", input.FormatString(node.Address.String()))
		fields.addInteger("port", int(node.Port), DefaultNodePort)
		fields.add("domain", m.formatDomain(node.Domain))
		fmt.Fprintf(writer, "    - %s\n", fields.formatFlow())
	}
	if len(m.Orchestrator.DependsOn) > 0 {
		fmt.Fprintf(writer, "  depends_on: %s\n", formatList(m.Orchestrator.DependsOn, m.formatDependency))
	}
	if m.Orchestrator.BreakCycles != BreakMinimal {
		fmt.Fprintf(writer, "  break_cycles: %s\n", cycleBreakingNames[m.Orchestrator.BreakCycles])
	}
	if m.Orchestrator.HandoverAfter != 0 {
		fmt.Fprintf(writer, "  handover_after: %s\n", input.FormatDuration(m.Orchestrator.HandoverAfter))
	}
	if m.Orchestrator.ReplaceAfter != 0 {
		fmt.Fprintf(writer, "  replace_after: %s\n", input.FormatDuration(m.Orchestrator.ReplaceAfter))
	}
	if command := m.Fencing.Command; len(command) > 0 {
		fmt.Fprintf(writer, "  fence_command: %s\n", formatList(command, input.FormatString))
	}
	fmt.Fprint(writer, "domains:\n")
	for _, domain := range m.Domains {
		var fields fieldList
		fields.add("name", input.FormatString(domain.Name))
		fields.add("parent", m.formatDomain(domain.Parent))
		fields.add("budget_watts", domain.Budget.String())
		fields.addUnlessDefault("shared_feed", strconv.FormatBool(domain.HasSharedFeed), "false")
		fields.add("fence_options", m.formatFenceOptions("domain", domain.Name))
		fmt.Fprintf(writer, "  - %s\n", fields.formatFlow())
	}
}

func (m *Manifest) formatDomain(id region.DomainID) string {
	if id == region.NoDomain {
		return ""
	}
	return input.FormatString(m.Domains[id].Name)
}

func (m *Manifest) writeMachines(writer *bufio.Writer) {
	hasRenames := len(m.FormerMachineNames) > 0
	fmt.Fprintln(writer, formatHeader(machineColumns, hasRenames))
	for id, machine := range m.Machines {
		fmt.Fprintf(writer, "%s,%s,%s,%s,%d,%s,%d,%s%s\n", machine.Name, machine.Address, m.Domains[machine.Domain].Name, machine.IdleWatts,
			machine.MaxStarts, machine.Pool, machine.SpareSlots, m.formatFenceCell(machine.Name), formatLastCell(m.FormerMachineNames[region.MachineID(id)], hasRenames))
	}
}

func (m *Manifest) writeInstances(writer *bufio.Writer) {
	hasIDs := m.hasInstanceIDs()
	fmt.Fprintln(writer, formatHeader(instanceColumns, hasIDs))
	for id := range m.Services {
		service := &m.Services[id]
		commonPort := service.findCommonPort()
		for index, instance := range service.Instances {
			port := ""
			if instance.Port != commonPort {
				port = strconv.Itoa(int(instance.Port))
			}
			fmt.Fprintf(writer, "%s,%s,%s%s\n", service.Name, m.Machines[instance.Machine].Name, port, formatLastCell(service.InstanceIDs[region.InstanceIndex(index)], hasIDs))
		}
	}
}

// formatHeader can omit the last column, which most manifests leave empty.
func formatHeader(columns input.Columns, hasLastColumn bool) string {
	if !hasLastColumn {
		columns.Rare = columns.Rare[:len(columns.Rare)-1]
	}
	return columns.FormatHeader()
}

func formatLastCell(value string, hasLastColumn bool) string {
	if !hasLastColumn {
		return ""
	}
	return "," + value
}

// findCommonPort returns the port that every instance has, or 0.
func (s *Service) findCommonPort() uint16 {
	var port uint16
	for index, instance := range s.Instances {
		if index > 0 && instance.Port != port {
			return 0
		}
		port = instance.Port
	}
	return port
}
