package instancedir

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
)

// A plan without UIDs writes no identity, so after lumen recover or the rename of a machine only the file last-launch shows which directory
// a port has had. Invariant: that file describes the last launch in its directory. The first launch under a plan with UIDs deletes it.

const (
	lastLaunchFile = "last-launch"
	// lastLaunchFormat is that of b72c9077. It has a fixed width, so that an update needs no truncation.
	lastLaunchFormat = "port %05d generation %010d\nmachine %08x\n"
)

type lastLaunch struct {
	port        uint16
	generation  region.Generation
	machineHash uint32
}

func (s *Store) hashMachineName() uint32 {
	return crc32.ChecksumIEEE([]byte(strings.ToLower(s.config.MachineName)))
}

// readLastLaunch returns the zero value if the file is absent or damaged.
func (s *Store) readLastLaunch(name string) (launch lastLaunch) {
	content, _ := os.ReadFile(filepath.Join(s.config.Path, name, lastLaunchFile))
	launch.machineHash = s.hashMachineName() // its line is optional
	if fieldCount, _ := fmt.Sscanf(string(content), lastLaunchFormat, &launch.port, &launch.generation, &launch.machineHash); fieldCount < 2 {
		return lastLaunch{}
	}
	return launch
}

// RecordLaunch follows a successful Claim, and fails if lost plan versions or another machine name may have given the instance another directory.
func (s *Store) RecordLaunch(id region.InstanceID, name string, generation region.Generation) error {
	check, isNeeded := s.newLaunchCheck(id, name)
	if !isNeeded {
		return nil
	}
	if err := check.findRefusal(generation.Epoch()); err != nil {
		return err
	}
	if err := s.updateLastLaunch(check.request, name, generation); err != nil { // a full disk must not prevent the launch
		s.config.Logger.Warn("cannot record the launch beside the data directory", "directory", name, "error", err)
	}
	return nil
}

// launchCheck compares the directory name of request with the last launches of its service.
type launchCheck struct {
	*Store
	request     *Request
	name        string
	previous    lastLaunch
	requests    []Request
	assignments map[region.InstanceID]*assignment
}

func (s *Store) newLaunchCheck(id region.InstanceID, name string) (c launchCheck, isNeeded bool) {
	c = launchCheck{Store: s, name: name}
	s.mutex.Lock()
	if service := s.instances[id]; service != nil {
		c.requests, c.assignments = service.requests, service.assignments
	}
	s.mutex.Unlock()
	index := slices.IndexFunc(c.requests, func(r Request) bool { return r.Instance == id })
	if index < 0 || !c.requests[index].MayHaveData || c.requests[index].ReplacementNumber != 0 {
		return c, false
	}
	c.request, c.previous = &c.requests[index], s.readLastLaunch(name)
	return c, !c.request.IsLabeled || c.previous != lastLaunch{}
}

// findRefusal scans only before an instance's first launch with its port and machine name in an epoch.
func (c launchCheck) findRefusal(epoch region.Epoch) error {
	r := c.request
	if r.IsRemoved || r.isCheckWaived(c.name) || c.previous.port == r.Port && c.isKnownToPlan(c.previous, epoch) {
		return nil
	}
	directories, _ := c.readDirectories(r.Service) // Claim reports the failure
	lostName := c.findLostDirectory(r, directories, c.name, c.previous, epoch)
	isKnown := slices.ContainsFunc(c.requests, func(row Request) bool { return row.Port == r.Port && c.assignments[row.Instance].name == lostName })
	if lostName != "" && !isKnown {
		return fmt.Errorf("before lumen recover or under another machine name, port %d had the data directory %s, but the plan gives it %s; "+
			"run lumen move for it and this machine with --directory NAME, or rename %[2]s to %[2]s.old if its data is outdated", r.Port, lostName, c.name)
	}
	if unowned := c.listUnownedData(c.name, directories, c.assignments, epoch); len(unowned) > 0 && c.previous == (lastLaunch{}) && !c.hasData(c.name) {
		return fmt.Errorf("the data directory %s is empty, and the data in %s may be its own; move %[1]s away and give this instance's directory its name, "+
			"or append .old to their names if it has none", c.name, formatNames(unowned))
	}
	return nil
}

// isKnownToPlan reports whether the plans of epoch have had a row for launch on this machine.
func (s *Store) isKnownToPlan(launch lastLaunch, epoch region.Epoch) bool {
	return launch != lastLaunch{} && launch.machineHash == s.hashMachineName() && launch.generation.Epoch() >= epoch
}

// listUnownedData returns the directories with data that no row has. If the directory name exists, an earlier release may have launched
// in it beside them, so only those count that the plans of epoch have never known.
func (s *Store) listUnownedData(name string, directories []*directory, assignments map[region.InstanceID]*assignment, epoch region.Epoch) []*directory {
	_, err := os.Lstat(filepath.Join(s.config.Path, name, DataDirectory))
	isAssigned := map[string]bool{}
	for _, assigned := range assignments {
		isAssigned[assigned.name] = true
	}
	return slices.DeleteFunc(slices.Clone(directories), func(d *directory) bool {
		launch := s.readLastLaunch(d.name)
		return isAssigned[d.name] || d.isReplacement || err == nil && (launch == lastLaunch{} || s.isKnownToPlan(launch, epoch)) || !s.hasData(d.name)
	})
}

// findLostDirectory returns the directory in which the port of r ran last, unless that isKnownToPlan, or it has an identity or no data.
// It returns "" if that is the directory name, whose last launch is previous.
func (s *Store) findLostDirectory(r *Request, directories []*directory, name string, previous lastLaunch, epoch region.Epoch) string {
	var newest lastLaunch
	var found *directory
	for _, d := range directories {
		if d.name == name && d.identity != nil && previous == (lastLaunch{}) { // its last launch was under a plan with UIDs
			return ""
		}
		if launch := s.readLastLaunch(d.name); launch.port == r.Port && launch.generation > newest.generation {
			found, newest = d, launch
		}
	}
	if found == nil || r.Port == 0 || newest == previous || s.isKnownToPlan(newest, epoch) || found.identity != nil || !s.hasData(found.name) {
		return ""
	}
	return found.name
}

func (s *Store) updateLastLaunch(r *Request, name string, generation region.Generation) error {
	path := filepath.Join(s.config.Path, name, lastLaunchFile)
	if r.IsLabeled {
		return os.Remove(path)
	}
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, lastLaunchFormat, r.Port, generation, s.hashMachineName())
	return errors.Join(err, file.Close())
}
