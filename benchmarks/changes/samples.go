package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// Each size is the maximum over the hosts of a role. A peak is that since the start of the process.
// The CPU time is the median since the last sample.
const sampleHeader = "node_resident_mib,node_peak_mib,node_disk_mib,node_cpu_seconds," +
	"relay_resident_mib,relay_peak_mib,relay_disk_mib,relay_cpu_seconds,agent_resident_mib,agent_peak_mib,agent_disk_mib,agent_cpu_seconds"

func (c *cluster) takeSample() (string, error) {
	nodes, nodesErr := c.sampleHosts(c.nodes)
	relay, relayErr := c.sampleHosts(c.agents[:1])
	agents, agentsErr := c.sampleHosts(c.agents[1:])
	return nodes + "," + relay + "," + agents, errors.Join(nodesErr, relayErr, agentsErr)
}

func (c *cluster) sampleHosts(directories []string) (string, error) {
	var residentBytes, peakBytes, diskBytes uint64
	var cpuSeconds []float64
	for _, directory := range directories {
		process, err := procfs.NewProc(c.daemons.Processes[directory].PID)
		if err != nil {
			return "", err
		}
		status, statusErr := process.NewStatus()
		stat, statErr := process.Stat()
		if err := errors.Join(statusErr, statErr); err != nil {
			return "", err
		}
		if status.VmRSS == 0 {
			return "", fmt.Errorf("the process has exited; see %s", c.daemons.GetLogPath(directory))
		}
		cpuSeconds, c.cpuSeconds[directory] = append(cpuSeconds, stat.CPUTime()-c.cpuSeconds[directory]), stat.CPUTime()
		residentBytes, peakBytes, diskBytes = max(residentBytes, status.VmRSS), max(peakBytes, status.VmHWM), max(diskBytes, sumFileSizes(directory))
	}
	slices.Sort(cpuSeconds)
	const mebibyte = 1 << 20
	return fmt.Sprintf("%.1f,%.1f,%.1f,%.2f", float64(residentBytes)/mebibyte, float64(peakBytes)/mebibyte, float64(diskBytes)/mebibyte, cpuSeconds[len(cpuSeconds)/2]), nil
}

// sumFileSizes skips the files that are deleted meanwhile.
func sumFileSizes(directory string) (byteCount uint64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += uint64(info.Size())
		}
		return nil
	})
	return byteCount
}
