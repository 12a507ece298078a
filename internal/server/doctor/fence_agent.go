package doctor

import (
	"fmt"

	"lumen.example/lumen.git/client"
)

// PowerReading is the fence agent's answer about a machine or a domain that is certainly on.
type PowerReading struct {
	Name  string
	IsOff bool
	Err   error
}

// CheckFenceAgent fails unless every reading is on. There was time for that many of targetCount.
func CheckFenceAgent(readings []PowerReading, targetCount int) client.Check {
	var offFindings, errorFindings []string
	for _, reading := range readings {
		if reading.IsOff {
			offFindings = append(offFindings, reading.Name+": it reads as off while Lumen hears it, so a partition would get it fenced")
		} else if reading.Err != nil {
			errorFindings = append(errorFindings, reading.Name+": "+reading.Err.Error())
		}
	}
	checked := rule{
		name: "fence_agent", failed: "the fence agent does not read every confirmed machine as on",
		passed: fmt.Sprintf("on the leader, the fence agent reads %d of %d confirmed machines and domains as on", len(readings), targetCount),
		advice: "Install the agent on every ledger node, and run it there with action=status and the fence_options on its standard input. Correct them with lumen apply.",
	}
	if len(readings) < targetCount {
		checked.passed += "; each run asks about another random part"
	}
	return checked.buildCheck(append(offFindings, errorFindings...))
}
