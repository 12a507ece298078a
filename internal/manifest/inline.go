package manifest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"go.yaml.in/yaml/v4"

	"lumen.example/lumen.git/internal/manifest/input"
)

// WriteYAML writes a valid manifest as one document, with its machines and instances inline.
func (m *Manifest) WriteYAML(output io.Writer) error {
	for id := range m.Services {
		service := &m.Services[id]
		if slices.ContainsFunc(service.Instances, func(instance Instance) bool { return instance.Port != service.Instances[0].Port }) {
			return fmt.Errorf("the instances of %s differ in their ports, which only instances_file can express; use --output", service.Name)
		}
	}
	writer := bufio.NewWriter(output)
	m.writeHeader(writer)
	fmt.Fprint(writer, "machines:\n")
	for _, machine := range m.Machines {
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
		fmt.Fprintf(writer, "  - %s\n", fields.formatFlow())
	}
	fmt.Fprint(writer, "services:\n")
	for id := range m.Services {
		fmt.Fprint(writer, m.formatService(&m.Services[id]))
		if instances := m.Services[id].Instances; len(instances) > 0 {
			fmt.Fprintf(writer, "    machines: %s\n", formatList(instances, func(instance Instance) string {
				return input.FormatString(m.Machines[instance.Machine].Name)
			}))
		}
	}
	return writer.Flush()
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
