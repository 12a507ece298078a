package supervisor

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// addUnmarkedGrants adds to states the daemons that have overwritten the marker in RLIMIT_RTTIME, and whose records are lost (P3).
// RLIMIT_RSS still shows that such a process is a main process, and its environment names the grant.
func (s *Supervisor) addUnmarkedGrants(states map[region.InstanceID]savedState, marked map[marker][]int) error {
	if s.hasCompleteRecords {
		return nil
	}
	pids, err := listProcesses()
	for _, pid := range pids {
		grant, isFound := s.readUnmarkedGrant(pid)
		if !isFound {
			continue
		}
		state := states[grant.Instance]
		known := state.record.getGrant()
		isNewer := grant.Generation > known.Generation && (known.Generation == 0 || len(marked[s.buildMarker(known)]) == 0)
		lacksMainProcess := grant == known && state.record.Phase == region.PhaseAdopted && state.record.PID == 0
		if stat, err := readStat(pid); err == nil && !state.isHeld && (isNewer || lacksMainProcess) {
			r := s.newAdoptedRecord(grant)
			r.PID, r.StartTicks, r.StartedAt = pid, stat.Starttime, convertStartTicks(stat.Starttime)
			states[grant.Instance] = savedState{record: r}
		}
	}
	return err
}

// readUnmarkedGrant accepts only a main process, because any other may have inherited its environment and left the instance.
func (s *Supervisor) readUnmarkedGrant(pid int) (grant region.Grant, isFound bool) {
	if readMainPID(pid) != pid {
		return grant, false
	}
	if m, err := readMarker(pid); err != nil || m != (marker{}) {
		return grant, false
	}
	environment, specs := readVariables(pid), s.getSpecs()
	generation, err := strconv.ParseUint(environment["LUMEN_GENERATION"], 10, 32)
	if err != nil {
		return grant, false
	}
	for _, id := range slices.Sorted(maps.Keys(specs)) {
		spec := specs[id]
		isMatch := environment["LUMEN_DATA_DIRECTORY"] == s.buildPaths(id).dataDirectory && environment["LUMEN_PORT"] == fmt.Sprint(spec.Port)
		if isMatch && spec.Type == manifest.TypeDaemon && (!isFound || !spec.IsRemoved) && runsAsServiceUser(pid, spec) {
			grant, isFound = region.Grant{Instance: id, Generation: region.Generation(generation)}, true
		}
	}
	return grant, isFound
}

// readFormerIdentity returns the service and port of a process from an earlier epoch than the plan's, or nil. lumen recover can
// lose the plan that gave it its ID. A process that has overwritten its environment may still work in its data directory.
func (a *attempt) readFormerIdentity() *Spec {
	if a.tree.main == nil || a.grant.Generation.Epoch() >= a.supervisor.config.BaseGeneration.Epoch() {
		return nil
	}
	variables := readVariables(a.record.PID)
	port, err := strconv.ParseUint(variables["LUMEN_PORT"], 10, 16)
	if err == nil && variables["LUMEN_SERVICE"] != "" && variables["LUMEN_GENERATION"] == fmt.Sprint(a.grant.Generation) {
		return &Spec{ServiceName: variables["LUMEN_SERVICE"], Port: uint16(port)}
	}
	if identity, _ := instancedir.ReadIdentity(fmt.Sprintf("/proc/%d/cwd/..", a.record.PID)); identity != nil {
		return &Spec{ServiceName: identity.Service, Port: identity.Port}
	}
	return nil
}

// readVariables returns the variables with which pid started, unless it has overwritten them with a process title.
func readVariables(pid int) map[string]string {
	environment := map[string]string{}
	for _, variable := range readEnvironment(pid) {
		name, value, _ := strings.Cut(variable, "=")
		environment[name] = value
	}
	return environment
}
