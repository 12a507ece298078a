package drill

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/rehearsal/drill/timing"
)

// Statistics describes the control plane during the timed run, in clock time. docs/drill.md defines each field.
type Statistics struct {
	timing.Summary
	ElectionCount      int         `json:"election_count"`
	FirstLeaderSeconds float64     `json:"first_leader_seconds"`
	CheckerLagSeconds  float64     `json:"checker_lag_seconds"`
	Nodes              []NodeUsage `json:"nodes"`
}

// NodeUsage is the cost of a ledger node's last process.
type NodeUsage struct {
	Name                string  `json:"name"`
	CPUSeconds          float64 `json:"cpu_seconds"`
	PeakMemoryMebibytes uint64  `json:"peak_memory_mib"`
}

var leadingLogLine = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=leading `)

// GetStatistics returns the statistics of a run for which Wait has returned.
func (d *Drill) GetStatistics() (statistics Statistics) {
	d.execute(func() {
		statistics.Summary = d.monitor.timing.Summarize()
		statistics.CheckerLagSeconds = d.monitor.maxLag.Seconds()
		var electionSeconds []float64
		for _, node := range d.nodes {
			log, _ := os.ReadFile(filepath.Join(node.directory, LogFile))
			for _, match := range leadingLogLine.FindAllSubmatch(log, -1) {
				if logTime, err := time.Parse(time.RFC3339, string(match[1])); err == nil && logTime.After(d.nodeStartTime) {
					electionSeconds = append(electionSeconds, logTime.Sub(d.nodeStartTime).Seconds())
				}
			}
			if usage, err := readNodeUsage(node); err == nil {
				statistics.Nodes = append(statistics.Nodes, usage)
			}
		}
		statistics.ElectionCount = len(electionSeconds)
		if len(electionSeconds) > 0 {
			statistics.FirstLeaderSeconds = slices.Min(electionSeconds)
		}
	})
	return statistics
}

func readNodeUsage(node *host) (NodeUsage, error) {
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return NodeUsage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return NodeUsage{}, err
	}
	status, err := process.NewStatus()
	return NodeUsage{Name: node.name, CPUSeconds: stat.CPUTime(), PeakMemoryMebibytes: status.VmHWM >> 20}, err
}
