package plan

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/manifest"
)

// HasPreparations reports whether any service declares prepare.
func (p *Plan) HasPreparations() bool {
	return slices.ContainsFunc(p.Services, func(service Service) bool { return service.Prepare.IsDeclared })
}

func encodePreparation(prepare manifest.Preparation) *lumenpb.PlanPreparation {
	if !prepare.IsDeclared {
		return nil
	}
	return &lumenpb.PlanPreparation{EstimateNs: int64(prepare.Estimate), Milliwatts: int64(prepare.Watts), TimeoutNs: int64(prepare.Timeout)}
}

func decodePreparation(message *lumenpb.PlanPreparation) manifest.Preparation {
	return manifest.Preparation{
		IsDeclared: message != nil, Estimate: time.Duration(message.GetEstimateNs()),
		Watts: region.Milliwatts(message.GetMilliwatts()), Timeout: time.Duration(message.GetTimeoutNs()),
	}
}
