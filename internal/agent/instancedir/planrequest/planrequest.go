// Package planrequest describes a plan to package instancedir. That does not import plan, which would delay the initialization of
// the supervisor, and so the start of each of its helper processes.
package planrequest

import (
	"strings"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// New describes a row of compiled, or a replacement. The caller sets DefaultName if it is empty.
func New(compiled *plan.Plan, id region.InstanceID) instancedir.Request {
	row := compiled.GetInstance(id.Original())
	service := &compiled.Services[row.Service]
	r := instancedir.Request{
		Instance: id, Service: strings.ToLower(service.Name), UID: compiled.GetUID(id), ReplacementNumber: id.ReplacementNumber(), Port: row.Port,
		IsLabeled: compiled.HasUIDs() && service.Type != manifest.TypeGated, IsRemoved: row.IsRemoved, MayHaveData: service.MayHaveData(),
		Epoch: compiled.BaseGeneration.Epoch(),
	}
	if id.IsReplacement() {
		r.OwnsUnlabeled = true
		return r
	}
	r.ID, r.DirectoryDecision = compiled.GetManifestID(id), compiled.GetDirectoryDecision(id)
	r.IsFirstPlacement, r.IsRetired, r.IsRestored = compiled.IsFirstPlacement(id), compiled.IsRetired(id), compiled.IsRestored(id)
	r.DefaultName, r.OwnsUnlabeled = compiled.GetLegacyDirectory(id), compiled.OwnsUnlabeledDirectory(id)
	r.HasRecordedName = r.DefaultName != ""
	return r
}

// Records implements instancedir.UIDRecords for the plan that it returns.
type Records func() *plan.Plan

// HasIssuedUID implements instancedir.UIDRecords.
func (getPlan Records) HasIssuedUID(service string, uid region.InstanceUID) bool {
	compiled := getPlan()
	id, isKnown := compiled.FindServiceRow(service)
	return isKnown && compiled.HasIssuedUID(id, uid)
}

// FindMachine implements instancedir.UIDRecords.
func (getPlan Records) FindMachine(service string, uid region.InstanceUID) string {
	compiled := getPlan()
	if serviceID, isKnown := compiled.FindServiceRow(service); isKnown {
		if id, isDeclared := compiled.FindDeclaredUID(serviceID, uid); isDeclared {
			return compiled.Machines[compiled.GetPlacement(id).Machine].Name
		}
	}
	return ""
}
