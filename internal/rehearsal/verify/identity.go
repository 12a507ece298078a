package verify

import (
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// checkOtherPlacements judges a start against the processes of the same UID at other placements (P3).
func (c *Checker) checkOtherPlacements(id region.InstanceID) {
	for other := range c.layout.ListOtherPlacements(id) {
		if c.instances[other].live {
			c.reportViolation(ruleDuplicate, "%s started while %s, which also has UID %s, is live",
				c.describePlacement(id), c.describePlacement(other), c.layout.GetIdentity(id).UID)
		}
	}
}

// checkIdentities requires that the latest version keeps each UID, also across a move, and declares none twice.
func (c *Checker) checkIdentities(previous *topology.Topology) {
	next := c.layout
	if !next.HasUIDs() {
		return
	}
	for id := range region.InstanceID(next.CountRows()) {
		if !next.IsDeclared(id) {
			continue
		}
		uid := next.GetIdentity(id).UID
		if former := previous.GetIdentity(id).UID; previous.IsDeclared(id) && previous.HasUIDs() && former != uid {
			c.reportViolation(ruleDuplicate, "%s has UID %s, expected %s as in the previous plan version", next.FormatInstance(id), uid, former)
		}
		for other := range next.ListOtherPlacements(id) {
			if other < id && next.IsDeclared(other) {
				c.reportViolation(ruleDuplicate, "%s and %s are both declared with UID %s", c.describePlacement(other), c.describePlacement(id), uid)
			}
		}
	}
	for _, move := range next.Moves {
		origin, destination := next.GetInstanceID(move.Service, move.Origin), next.GetInstanceID(move.Service, move.Destination)
		if expected, actual := next.GetIdentity(origin).UID, next.GetIdentity(destination).UID; actual != expected {
			c.reportViolation(ruleDuplicate, "the move to %s has UID %s, expected %s", c.describePlacement(destination), actual, expected)
		}
	}
}

// hasChosenIdentity reports whether the operator has said that an added instance is not the one that had its placement:
// by an id, or by returning to it an instance of an earlier version.
func hasChosenIdentity(next *topology.Topology, id region.InstanceID) bool {
	name := next.Services[next.ServiceOf[id]].Name
	return next.GetIdentity(id).HasID || slices.ContainsFunc(next.Versions[:len(next.Versions)-1], func(earlier *topology.Topology) bool {
		for service := range region.ServiceID(len(earlier.Services)) { // it may have had another row
			if strings.EqualFold(earlier.Services[service].Name, name) {
				return slices.ContainsFunc(listDeclared(earlier, service), func(other region.InstanceID) bool {
					return earlier.GetIdentity(other).UID == next.GetIdentity(id).UID
				})
			}
		}
		return false
	})
}
