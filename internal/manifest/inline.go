package manifest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v4"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// WriteYAML writes a valid manifest as one document, with its machines and instances inline.
func (m *Manifest) WriteYAML(output io.Writer) error {
	writer := bufio.NewWriter(output)
	m.writeHeader(writer)
	fmt.Fprint(writer, "machines:\n")
	for id, machine := range m.Machines {
		var fields fieldList
		fields.add("name", input.FormatString(machine.Name))
		fields.add("address", input.FormatString(machine.Address.String()))
		fields.add("domain", m.formatDomain(machine.Domain))
		fields.addUnlessDefault("idle_watts", machine.IdleWatts.String(), "0")
		fields.addInteger("max_starts", machine.MaxStarts, 0)
		if machine.Pool != "" {
			fields.add("pool", input.FormatString(machine.Pool))
		}
		fields.addInteger("spare_slots", machine.SpareSlots, DefaultSpareSlots)
		fields.add("fence_options", m.formatFenceOptions("machine", machine.Name))
		if name := m.FormerMachineNames[region.MachineID(id)]; name != "" {
			fields.add("renamed_from", input.FormatString(name))
		}
		fmt.Fprintf(writer, "  - %s\n", fields.formatFlow())
	}
	fmt.Fprint(writer, "services:\n")
	for id := range m.Services {
		fmt.Fprint(writer, m.formatService(&m.Services[id]))
		if service := &m.Services[id]; len(service.Instances) > 0 {
			fmt.Fprintf(writer, "    machines: [%s]\n", strings.Join(m.formatInstances(service), ", "))
		}
	}
	return writer.Flush()
}

// formatInstances returns the entries of a service's machines.
func (m *Manifest) formatInstances(service *Service) []string {
	entries, commonPort := make([]string, len(service.Instances)), service.findCommonPort()
	for index, instance := range service.Instances {
		entries[index] = input.FormatString(m.Machines[instance.Machine].Name)
		if id := service.InstanceIDs[region.InstanceIndex(index)]; id != "" || instance.Port != commonPort {
			var fields fieldList
			fields.add("machine", entries[index])
			fields.addInteger("port", int(instance.Port), int(commonPort))
			if id != "" {
				fields.add("id", input.FormatString(id))
			}
			entries[index] = fields.formatFlow()
		}
	}
	return entries
}

// WriteJSON is WriteYAML in JSON.
func (m *Manifest) WriteJSON(output io.Writer) error {
	var text bytes.Buffer
	var document map[string]any
	if err := m.WriteYAML(&text); err != nil {
		return err
	}
	if err := yaml.Unmarshal(text.Bytes(), &document); err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}
