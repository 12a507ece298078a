package ledger

import (
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

func (c *PlanChunk) encode() *lumenpb.PlanChunk {
	if c == nil {
		return nil
	}
	return &lumenpb.PlanChunk{Revision: c.Revision.Encode(), Size: uint32(c.Size), Offset: uint32(c.Offset), Data: c.Data}
}

func decodePlanChunk(message *lumenpb.PlanChunk) *PlanChunk {
	if message == nil {
		return nil
	}
	return &PlanChunk{plan.DecodeRevision(message.Revision), int(message.Size), int(message.Offset), message.Data}
}

func (a *PlanActivation) encode() *lumenpb.PlanActivation {
	if a == nil {
		return nil
	}
	return &lumenpb.PlanActivation{Revision: a.Revision.Encode(), Event: encodeEvent(a.Event), StopsRemoved: a.StopsRemoved, HoldsTakeovers: a.HoldsTakeovers}
}

func decodePlanActivation(message *lumenpb.PlanActivation) *PlanActivation {
	if message == nil {
		return nil
	}
	return &PlanActivation{plan.DecodeRevision(message.Revision), decodeEvent(message.Event), message.StopsRemoved, message.HoldsTakeovers}
}

func (c formerCharge) encode() *lumenpb.PlanRecords_FormerCharge {
	return &lumenpb.PlanRecords_FormerCharge{
		Id: c.id, EndGeneration: uint32(c.endGeneration), StartMilliwatts: int64(c.startWatts), RunMilliwatts: int64(c.runWatts), Domain: uint32(c.domain),
	}
}

func decodeFormerCharge(message *lumenpb.PlanRecords_FormerCharge) formerCharge {
	return formerCharge{
		message.Id, region.Generation(message.EndGeneration),
		region.Milliwatts(message.StartMilliwatts), region.Milliwatts(message.RunMilliwatts), region.DomainID(message.Domain),
	}
}

func (r *planRecords) encode() *lumenpb.PlanRecords {
	return &lumenpb.PlanRecords{
		Versions: column.Map(r.versions, func(v PlanVersion) *lumenpb.PlanRecords_Version {
			return &lumenpb.PlanRecords_Version{Revision: v.Revision.Encode(), FirstGeneration: uint32(v.FirstGeneration), Event: encodeEvent(v.Event), Bundle: v.Bundle}
		}),
		Staged:        r.received.encode(),
		FormerWatts:   column.Map(r.formerWatts, formerCharge.encode),
		FormerDomains: column.Map(r.formerDomains, formerCharge.encode),
	}
}

// decodePlanRecords also returns the active plan, which is initial until the first activation.
func decodePlanRecords(message *lumenpb.PlanRecords, initial *plan.Plan) (r planRecords, active *plan.Plan, err error) {
	r.versions = column.Map(message.GetVersions(), func(v *lumenpb.PlanRecords_Version) PlanVersion {
		return PlanVersion{plan.DecodeRevision(v.Revision), region.Generation(v.FirstGeneration), decodeEvent(v.Event), v.Bundle}
	})
	r.formerWatts, r.formerDomains = column.Map(message.GetFormerWatts(), decodeFormerCharge), column.Map(message.GetFormerDomains(), decodeFormerCharge)
	if len(r.versions) > 0 {
		last := &r.versions[len(r.versions)-1]
		r.active = NewStoredPlan(last.Revision, last.Bundle)
	}
	if staged := decodePlanChunk(message.GetStaged()); staged != nil {
		r.applyChunk(staged)
	}
	if r.active == nil {
		return r, initial, nil
	}
	active, err = r.active.Decode()
	if err == nil && slices.ContainsFunc(r.formerDomains, func(charge formerCharge) bool { return uint(charge.domain) >= uint(len(active.Domains)) }) {
		err = errOutsidePlan
	}
	return r, active, err
}
