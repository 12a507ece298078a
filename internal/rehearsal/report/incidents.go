package report

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
)

const (
	maxIncidents = 1000
	// Equal incidents that follow each other within groupingSeconds become one.
	groupingSeconds = 10

	ledgerOutage = "ledger outage ended: a leader took office after a time without one"
)

// Incident is a fault, or a group of equal faults of which Subject had the first.
type Incident struct {
	Seconds     float64 `json:"seconds"`
	LastSeconds float64 `json:"last_seconds"`
	Description string  `json:"description"`
	Subject     string  `json:"subject"`
	Count       int     `json:"count"`
}

// incidentLog groups faults. Its zero value is empty.
type incidentLog struct {
	incidents   []Incident
	lastIndexes map[string]int // by description
}

func (l *incidentLog) observeEvent(now time.Duration, event *history.Event, declared *manifest.Manifest) {
	var description, subject string
	switch event.Kind {
	case history.MachinePowerOff:
		description = "power lost"
	case history.AgentFaultBegin:
		description = "machine fault: " + event.Detail
	case history.NodeFaultBegin:
		description = "ledger fault: " + event.Detail
	case history.UnexpectedExit:
		description = "unexpected exit"
	case history.BreakerTrip, history.ThermalTrip:
		l.addIncident(now, "breaker tripped", declared.Domains[event.Domain].Name)
		return
	case history.RatingChanged:
		l.addIncident(now, "capacity set to "+event.Budget.String()+" watts", declared.Domains[event.Domain].Name)
		return
	case history.CollapseBegin:
		l.addIncident(now, "collapsed", declared.Services[event.Service].Name)
		return
	case history.CollapseEnd:
		l.addIncident(now, "recovered from its collapse", declared.Services[event.Service].Name)
		return
	default:
		return
	}
	if nodes := declared.Orchestrator.Nodes; event.Node >= 1 && uint64(event.Node) <= uint64(len(nodes)) {
		subject = nodes[event.Node-1].Name
	} else if event.Kind == history.NodeFaultBegin || event.Node != 0 {
		subject = fmt.Sprint("ledger node ", event.Node)
	} else {
		subject = declared.Machines[event.Machine].Name
	}
	l.addIncident(now, description, subject)
}

func (l *incidentLog) addIncident(now time.Duration, description, subject string) {
	seconds, isFull := measure.ToSeconds(now), len(l.incidents) >= maxIncidents
	if isFull {
		description = "further incidents"
	}
	if index, isKnown := l.lastIndexes[description]; isKnown && (isFull || seconds-l.incidents[index].LastSeconds <= groupingSeconds) {
		l.incidents[index].LastSeconds = seconds
		l.incidents[index].Count++
		return
	}
	if l.lastIndexes == nil {
		l.lastIndexes = map[string]int{}
	}
	l.lastIndexes[description] = len(l.incidents)
	l.incidents = append(l.incidents, Incident{seconds, seconds, description, subject, 1})
}

func (l *incidentLog) listIncidents() []Incident { return append([]Incident{}, l.incidents...) }
