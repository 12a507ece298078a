package datadir

import (
	"cmp"
	"fmt"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// PlanFiles is a plan with the launch fields that belong to it. It is immutable, and may contain secrets.
type PlanFiles struct {
	Plan        *plan.Plan
	EncodedPlan []byte
	Digest      plan.Digest // of EncodedPlan
	Launches    Launches
}

// CollectLaunches returns the launch fields of all services of a manifest.
func CollectLaunches(declared *manifest.Manifest) Launches {
	launches := make(Launches, len(declared.Services))
	for id := range declared.Services {
		launches[region.ServiceID(id)] = declared.Services[id].Launch
	}
	if len(declared.Fencing.Command) > 0 {
		launches[manifest.OrchestratorID] = manifest.Launch{Fencing: &declared.Fencing}
	}
	return launches
}

// GetFencing returns nil without a fence_command. No selection for a machine includes it.
func (l Launches) GetFencing() *manifest.Fencing { return l[manifest.OrchestratorID].Fencing }

// NewPlanFiles encodes compiled.
func NewPlanFiles(compiled *plan.Plan, launches Launches) *PlanFiles {
	encoded := compiled.Encode()
	return &PlanFiles{compiled, encoded, plan.ComputeDigest(encoded), launches}
}

// EncodeManifest returns the manifest of a plan change. compiled is the plan of declared.
func EncodeManifest(declared *manifest.Manifest, compiled *plan.Plan) (*client.CompiledManifest, error) {
	launches := CollectLaunches(declared)
	launches.addNodeDomains(declared)
	if !compiled.NeedsUIDs() {
		compiled = compiled.WithoutUIDs()
	}
	bundle, err := NewPlanFiles(compiled, launches).BuildBundle()
	return &client.CompiledManifest{Plan: bundle.Plan, Launches: bundle.Launches}, err
}

// DecodePlanFiles decodes a complete plan and the launch fields of all its services.
func DecodePlanFiles(encodedPlan, encodedLaunches []byte) (*PlanFiles, error) {
	return LoadPlanFiles(plan.Bundle{Plan: encodedPlan, Launches: encodedLaunches}, func() (*plan.Plan, error) { return plan.Decode(encodedPlan) })
}

// LoadPlanFiles is DecodePlanFiles for a caller that has its own way to decode the plan.
func LoadPlanFiles(bundle plan.Bundle, decodePlan func() (*plan.Plan, error)) (*PlanFiles, error) {
	files := &PlanFiles{EncodedPlan: bundle.Plan}
	var planErr, launchesErr error
	parallel.Run(
		func() { files.Plan, planErr = decodePlan() },
		func() {
			files.Digest = plan.ComputeDigest(bundle.Plan)
			files.Launches, launchesErr = decodeLaunches(bundle.Launches, files.Digest.String())
		})
	if err := cmp.Or(planErr, launchesErr); err != nil {
		return nil, err
	}
	return files, files.Launches.checkCoverage(files.Plan, nil)
}

// AttachMachineLaunches sets Launches, which must cover the services of machine.
func (f *PlanFiles) AttachMachineLaunches(encoded []byte, machine region.MachineID) (err error) {
	if f.Launches, err = decodeLaunches(encoded, f.Digest.String()); err != nil {
		return err
	}
	return f.Launches.checkCoverage(f.Plan, &machine)
}

// BuildBundle encodes the launch fields.
func (f *PlanFiles) BuildBundle() (plan.Bundle, error) {
	launches, err := f.Launches.encode(f.Digest.String())
	return plan.Bundle{Revision: f.Plan.Revision, Plan: f.EncodedPlan, Launches: launches}, err
}

// BuildMachineBundle is BuildBundle with only the launch fields that machine may know.
func (f *PlanFiles) BuildMachineBundle(machine region.MachineID) (plan.Bundle, error) {
	if int(machine) >= len(f.Plan.Machines) {
		return plan.Bundle{}, fmt.Errorf("machine %d is not among the %d machines of plan version %d", machine, len(f.Plan.Machines), f.Plan.Revision.Version())
	}
	selected := *f
	selected.Launches = f.Launches.SelectForMachine(f.Plan, machine)
	return selected.BuildBundle()
}

// DecodeBundle is DecodePlanFiles for an encoded plan.Bundle.
func DecodeBundle(encoded []byte) (*PlanFiles, error) {
	bundle, err := plan.DecodeBundle(encoded)
	if err != nil {
		return nil, err
	}
	return DecodePlanFiles(bundle.Plan, bundle.Launches)
}
