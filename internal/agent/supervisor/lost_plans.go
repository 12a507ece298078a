package supervisor

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// lumen recover can lose plan versions, and a newly provisioned agent has no former plan to compare with the present one.
// Only the data directories and the processes themselves then show what the lost plans had assigned.
// The same holds for a renamed machine, which is a new one to the plan.

const (
	lastLaunchFile   = "last-launch"
	lastLaunchFormat = "port %05d generation %010d\nmachine %08x\n" // of fixed width, so that an update needs no truncation
)

// lastLaunch describes the newest launch in a data directory.
type lastLaunch struct {
	port        uint16
	generation  region.Generation
	machineHash uint32
}

func (s *Supervisor) hashMachineName() uint32 {
	return crc32.ChecksumIEEE([]byte(strings.ToLower(s.config.MachineName)))
}

// readLastLaunch returns the zero value if the file is absent or damaged.
func (s *Supervisor) readLastLaunch(directoryName string) (launch lastLaunch) {
	content, _ := os.ReadFile(filepath.Join(s.getInstancesDirectory(), directoryName, lastLaunchFile))
	launch.machineHash = s.hashMachineName() // its line is optional
	if fieldCount, _ := fmt.Sscanf(string(content), lastLaunchFormat, &launch.port, &launch.generation, &launch.machineHash); fieldCount < 2 {
		return lastLaunch{}
	}
	return launch
}

// claimDataDirectory is prepareDataDirectory for a launch.
func (a *attempt) claimDataDirectory() error {
	if a.spec.Port == 0 || a.spec.Replace == manifest.ReplaceAlways || a.grant.Instance.IsReplacement() {
		return a.prepareDataDirectory()
	}
	if name := a.findLostDirectory(); name != "" {
		return fmt.Errorf("before lumen recover or under another machine name, port %d had the data directory %s, but the plan gives it %s; move %[3]s away and give %[2]s its name, "+
			"or move %[2]s away if its data is outdated", a.spec.Port, name, a.paths.directoryName)
	}
	if names := a.listUnassignedDirectories(); len(names) > 0 {
		return fmt.Errorf("the data directory %s is empty, and under another machine name the service has left data in %s; "+
			"move %[1]s away and give this instance's directory its name, or move the others away if it has none", a.paths.directoryName, strings.Join(names, ", "))
	}
	if err := a.prepareDataDirectory(); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(filepath.Dir(a.paths.dataDirectory), lastLaunchFile), os.O_WRONLY|os.O_CREATE, fileMode)
	if err == nil {
		_, err = fmt.Fprintf(file, lastLaunchFormat, a.spec.Port, a.grant.Generation, a.supervisor.hashMachineName())
		err = errors.Join(err, file.Close())
	}
	if err != nil { // a full disk must not prevent the launch
		a.logger.Warn("cannot record the launch beside the data directory", "error", err)
	}
	return nil
}

func (a *attempt) listServiceDirectories() (names []string) {
	entries, _ := os.ReadDir(a.supervisor.getInstancesDirectory()) // the launch reports the failure
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), strings.ToLower(a.spec.ServiceName)+"-")
		if hasPrefix && strings.Trim(suffix, "0123456789") == "-" { // PORT-OCCURRENCE
			names = append(names, entry.Name())
		}
	}
	return names
}

// listUnassignedDirectories returns, for the first launch in an empty directory, those with data that the service used under
// another machine name and that no row of the plan has. The port may have changed since their last launch.
func (a *attempt) listUnassignedDirectories() []string {
	s := a.supervisor
	if s.readLastLaunch(a.paths.directoryName) != (lastLaunch{}) || s.IsDirectoryUsed(a.paths.directoryName) {
		return nil
	}
	names := slices.DeleteFunc(a.listServiceDirectories(), func(name string) bool {
		launch := s.readLastLaunch(name)
		return launch == lastLaunch{} || launch.machineHash == s.hashMachineName() || !s.IsDirectoryUsed(name)
	})
	table := s.specs.Load()
	for id, spec := range table.specs {
		names = slices.DeleteFunc(names, func(name string) bool { return name == table.getDirectoryName(id, spec) })
	}
	return names
}

// findLostDirectory returns the directory in which the attempt's service and port ran last, if that was in an earlier
// epoch or under another machine name, and no row of the plan gives it to them. Otherwise it returns "".
func (a *attempt) findLostDirectory() (directoryName string) {
	s := a.supervisor
	var newest lastLaunch
	for _, name := range a.listServiceDirectories() {
		if launch := s.readLastLaunch(name); launch.port == a.spec.Port && launch.generation > newest.generation {
			directoryName, newest = name, launch
		}
	}
	isKnownToPlan := newest.generation.Epoch() >= a.grant.Generation.Epoch() && newest.machineHash == s.hashMachineName()
	if directoryName == "" || isKnownToPlan || s.readLastLaunch(a.paths.directoryName) == newest {
		return ""
	}
	table := s.specs.Load()
	for id, spec := range table.specs {
		if spec.IsSameInstance(a.spec) && table.getDirectoryName(id, spec) == directoryName {
			return ""
		}
	}
	return directoryName
}

// readFormerIdentity returns the service and port in the environment of a process from an earlier epoch than the plan's, or nil.
func (a *attempt) readFormerIdentity() *Spec {
	if a.tree.main == nil || a.grant.Generation.Epoch() >= a.supervisor.config.BaseGeneration.Epoch() {
		return nil
	}
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", a.record.PID))
	variables := map[string]string{}
	for variable := range strings.SplitSeq(string(environment), "\x00") {
		name, value, _ := strings.Cut(variable, "=")
		variables[name] = value
	}
	port, err := strconv.ParseUint(variables["LUMEN_PORT"], 10, 16)
	if err != nil || variables["LUMEN_SERVICE"] == "" || variables["LUMEN_GENERATION"] != fmt.Sprint(a.grant.Generation) {
		return nil
	}
	return &Spec{ServiceName: variables["LUMEN_SERVICE"], Port: uint16(port)}
}
