package protocol

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// The values are part of the wire format.
const (
	flagIdentified byte = 1 << iota
	flagRepeated
)

// encodeLookups returns nil if no heartbeat has a lookup.
func encodeLookups(heartbeats []Heartbeat) (message *lumenpb.Lookups) {
	for position := range heartbeats {
		for _, lookup := range heartbeats[position].Lookups {
			if message == nil {
				message = &lumenpb.Lookups{}
			}
			var flags byte
			if lookup.IsIdentified {
				flags |= flagIdentified
			}
			if lookup.IsRepeated {
				flags |= flagRepeated
			}
			message.Positions, message.Services = append(message.Positions, uint32(position)), append(message.Services, uint32(lookup.Service))
			message.Instances, message.Generations = append(message.Instances, uint32(lookup.Instance)), append(message.Generations, uint32(lookup.Generation))
			message.Flags = append(message.Flags, flags)
		}
	}
	return message
}

// decodeLookups leaves the IDs to the leader, because a relay's plan may be behind that of its agents.
func decodeLookups(message *lumenpb.Lookups, heartbeats []Heartbeat) error {
	if message == nil {
		return nil
	}
	if !column.HaveLength(len(message.Positions), len(message.Instances), len(message.Generations), len(message.Services), len(message.Flags)) ||
		!column.AreBelow(message.Positions, len(heartbeats)) {
		return fmt.Errorf("decode request: the columns of lookups differ in length, or their positions exceed its %d reports", len(heartbeats))
	}
	for row, position := range message.Positions {
		heartbeat := &heartbeats[position]
		if len(heartbeat.Lookups) == region.MaxMachineLookups {
			return fmt.Errorf("decode request: machine %d has more than %d lookups", heartbeat.Machine, region.MaxMachineLookups)
		}
		heartbeat.Lookups = append(heartbeat.Lookups, region.Lookup{
			Grant:   region.Grant{Instance: region.InstanceID(message.Instances[row]), Generation: region.Generation(message.Generations[row])},
			Service: region.ServiceID(message.Services[row]), IsIdentified: message.Flags[row]&flagIdentified != 0, IsRepeated: message.Flags[row]&flagRepeated != 0,
		})
	}
	return nil
}
