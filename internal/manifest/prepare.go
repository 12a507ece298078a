package manifest

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest/input"
)

// Preparation is the part of a start that needs only the dependencies with scope: machine. Its command is
// Launch.PrepareCommand. The zero value is that of a service without prepare.
type Preparation struct {
	IsDeclared bool
	Estimate   time.Duration // the part of StartEstimate that it saves
	Watts      region.Milliwatts
	Timeout    time.Duration // 0 means no limit
}

var prepareKeys = []string{"command", "estimate", "watts", "timeout"}

// getDefaultPreparation returns the Preparation of a prepare that has only a command.
func (p *Policy) getDefaultPreparation() Preparation {
	return Preparation{IsDeclared: true, Estimate: p.StartEstimate / 2, Watts: p.StartWatts}
}

// readPreparation needs the rest of the service's Policy.
func readPreparation(service *Service, value input.Value) {
	if !value.IsSet() {
		return
	}
	record, _ := value.ParseRecord(prepareKeys...)
	prepare := service.getDefaultPreparation()
	prepare.Estimate = record.Get("estimate").ParseDuration(prepare.Estimate)
	prepare.Watts = record.Get("watts").ParseWatts(prepare.Watts)
	prepare.Timeout = record.Get("timeout").ParseDuration(0)
	service.Prepare, service.Launch.PrepareCommand = prepare, parseCommand(record, "command")
	if prepare.Estimate > service.StartEstimate {
		record.Get("estimate").Reportf("prepare estimate %s exceeds start_estimate %s, which is the time of a start without preparation",
			input.FormatDuration(prepare.Estimate), input.FormatDuration(service.StartEstimate))
	}
	if len(service.Launch.Command) > 0 && len(service.Launch.PrepareCommand) == 0 {
		value.Reportf("service %.80q has a command, so its prepare needs one too", service.Name)
	}
}

func formatPreparation(service *Service) string {
	if !service.Prepare.IsDeclared {
		return ""
	}
	var fields fieldList
	fields.add("command", formatList(service.Launch.PrepareCommand, input.FormatString))
	fields.add("estimate", input.FormatDuration(service.Prepare.Estimate))
	fields.addUnlessDefault("watts", service.Prepare.Watts.String(), service.getDefaultPreparation().Watts.String())
	fields.addDuration("timeout", service.Prepare.Timeout, 0)
	return fields.formatFlow()
}
