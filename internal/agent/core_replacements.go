package agent

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// ReplacementSet names replacements under the plan that their launch fields belong to.
type ReplacementSet struct {
	Revision plan.Revision
	IDs      []region.InstanceID
}

func (s ReplacementSet) equals(other ReplacementSet) bool {
	return slices.Equal(s.IDs, other.IDs) && (s.Revision == other.Revision || len(s.IDs) == 0)
}

// GetNeededReplacements returns the replacements whose launch fields the driver must load and pass to
// OfferReplacements, and whether it has yet to do so. The ledger names them ahead of their grants.
func (c *Core) GetNeededReplacements() (needed ReplacementSet, isMissing bool) {
	if c.registration == 0 {
		return c.loadedReplacements, false
	}
	needed = ReplacementSet{c.config.Plan.Revision, c.assignment.Replacements}
	return needed, !needed.equals(c.loadedReplacements)
}

// OfferReplacements replaces the set of the replacements that the runner can launch.
func (c *Core) OfferReplacements(loaded ReplacementSet) { c.loadedReplacements = loaded }

// canLaunch is false for a replacement until the runner has its launch fields of the active plan.
func (c *Core) canLaunch(id region.InstanceID) bool {
	return !id.IsReplacement() || c.loadedReplacements.Revision == c.config.Plan.Revision && slices.Contains(c.loadedReplacements.IDs, id)
}

// listHosted returns the machine's rows of the plan, and the replacements and preparations that it has had in this boot.
func (c *Core) listHosted() []region.InstanceID {
	var others []region.InstanceID
	for id := range c.grants {
		if id != id.Original() {
			others = append(others, id)
		}
	}
	slices.Sort(others)
	return slices.Concat(c.config.Plan.ListHostedInstances(c.config.Machine), others)
}

// followDependencies follows the services that the launch of an instance depends on.
func (c *Core) followDependencies(id region.InstanceID) (hasAdded bool) {
	compiled := c.view.Plan()
	for _, edge := range compiled.Services[compiled.GetServiceID(id)].Dependencies {
		hasAdded = c.view.Follow(compiled.Edges[edge].To) || hasAdded
	}
	return hasAdded
}

// followReplacements follows each assignment and each plan change.
func (c *Core) followReplacements() {
	if c.assignment == nil {
		return
	}
	for _, id := range c.assignment.Replacements {
		if c.config.Plan.CanRunOn(id, c.config.Machine) && c.followDependencies(id) {
			c.subscription.MarkDirty()
		}
	}
}
