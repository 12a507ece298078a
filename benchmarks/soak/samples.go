package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"gonum.org/v1/gonum/stat"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/rehearsal/drill"
)

// sample holds what one host has after one cycle.
type sample map[metric]float64

var runtimeMetricLine = regexp.MustCompile(`(?m)^(go_goroutines|go_memstats_next_gc_bytes) (\S+)$`)

func (s *soak) sampleHosts(ctx context.Context, cycle int) error {
	layout := s.cluster.GetLayout()
	credentials, err := pki.LoadCredentials(layout.GetOperatorDirectory())
	if err != nil {
		return err
	}
	scraper := &http.Client{Transport: &http.Transport{
		TLSClientConfig: credentials.NewClientConfig(pki.AllowRoles(pki.RoleLedger, pki.RoleAgent)), DisableKeepAlives: true,
	}}
	samplesByRole := map[string]map[string]sample{"node": {}, "agent": {}, "surviving agent": {}}
	sampleHost := func(role, name string, pid int, directory string, endpoint netip.AddrPort) {
		values := sample{}
		samplesByRole[role][name] = values
		if hostErr := errors.Join(values.readProcess(pid), values.readDirectory(directory), values.scrapeMetrics(ctx, scraper, endpoint)); hostErr != nil {
			err = fmt.Errorf("sample %s: %w", name, hostErr)
		}
	}
	for _, node := range layout.Cluster.Nodes {
		sampleHost("node", node.Name, s.cluster.GetNodePID(node.ID), layout.GetNodeDirectory(node.Name), node.OperatorEndpoint)
	}
	for id, machine := range s.cluster.GetPlan().Machines {
		role := "surviving agent"
		if slices.Contains(s.killableMachines, region.MachineID(id)) {
			role = "agent"
		}
		sampleHost(role, machine.Name, s.cluster.GetAgentPID(region.MachineID(id)), layout.GetMachineDirectory(machine.Name),
			netip.AddrPortFrom(machine.Address, layout.Cluster.AnnouncementPort))
	}
	for role, samples := range samplesByRole {
		s.addSamples(cycle, role, samples)
	}
	return err
}

// addSamples extends the series of the role's mean, which shows a small leak in all hosts, and of its
// maximum, which shows one in the leader or a relay alone.
func (s *soak) addSamples(cycle int, role string, samplesByHost map[string]sample) {
	valuesByMetric := map[metric][]float64{}
	for _, host := range slices.Sorted(maps.Keys(samplesByHost)) {
		for _, name := range slices.Sorted(maps.Keys(samplesByHost[host])) {
			valuesByMetric[name] = append(valuesByMetric[name], samplesByHost[host][name])
			fmt.Fprintf(s.sampleFile, "%d,%s,%s,%.2f\n", cycle, host, name, samplesByHost[host][name])
		}
	}
	for name, values := range valuesByMetric {
		for statistic, value := range map[string]float64{"mean": stat.Mean(values, nil), "maximum": slices.Max(values)} {
			if key := (seriesKey{role, name, statistic}); statistic == "mean" || len(values) > 1 {
				s.series[key] = append(s.series[key], value)
			}
		}
	}
}

func (values sample) readProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	status, statusErr := process.NewStatus()
	descriptorCount, err := process.FileDescriptorsLen()
	values[anonymousKibibytes], values[descriptors] = float64(status.RssAnon)/1024, float64(descriptorCount)
	return errors.Join(statusErr, err)
}

// readDirectory omits standard error, which the drill appends to a file, and the instances' own data and output.
func (values sample) readDirectory(directory string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // the process has just removed it
		case err != nil:
			return err
		case path == "instances/instances":
			return fs.SkipDir
		case !entry.IsDir() && path != drill.LogFile:
			name := otherDiskKibibytes
			if strings.HasPrefix(path, "raft/") {
				name = raftKibibytes
			} else if strings.HasPrefix(path, "recording/") {
				name = recordingKibibytes
			}
			values[name] += float64(info.Size()) / 1024
			values[files]++
		}
		return nil
	})
}

func (values sample) scrapeMetrics(ctx context.Context, scraper *http.Client, endpoint netip.AddrPort) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/metrics", endpoint), nil)
	if err != nil {
		return err
	}
	response, err := scraper.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	matches := runtimeMetricLine.FindAllStringSubmatch(string(body), -1) // sorted by name
	if err != nil || len(matches) != 2 {
		return errors.Join(err, fmt.Errorf("/metrics has status %d and the runtime metrics %q, expected two", response.StatusCode, matches))
	}
	goroutineCount, countErr := strconv.ParseFloat(matches[0][2], 64)
	heapGoalBytes, err := strconv.ParseFloat(matches[1][2], 64)
	values[goroutines], values[heapGoalKibibytes] = goroutineCount, heapGoalBytes/1024
	return errors.Join(countErr, err)
}
