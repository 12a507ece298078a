package instancedir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// A plan without UIDs writes no identity, so after lumen recover only the file last-launch shows which directory the lost versions gave
// to a port. Invariant: that file describes the last launch in its directory. The first launch under a plan with UIDs deletes it.

const (
	lastLaunchFile = "last-launch"
	// lastLaunchFormat is the first line of the file of b72c9077. It has a fixed width, so that an update needs no truncation.
	lastLaunchFormat = "port %05d generation %010d\n"
)

type lastLaunch struct {
	port       uint16
	generation region.Generation
}

// readLastLaunch returns the zero value if the file is absent or damaged.
func (s *Store) readLastLaunch(name string) (launch lastLaunch) {
	content, _ := os.ReadFile(filepath.Join(s.config.Path, name, lastLaunchFile))
	if _, err := fmt.Sscanf(string(content), lastLaunchFormat, &launch.port, &launch.generation); err != nil {
		return lastLaunch{}
	}
	return launch
}

// RecordLaunch follows a successful Claim, and fails if lost plan versions may have given the instance another directory.
// It scans only at an instance's first launch with its port in an epoch, and under a plan with UIDs at most at its first.
func (s *Store) RecordLaunch(id region.InstanceID, name string, generation region.Generation) error {
	var requests []Request
	var assignments map[region.InstanceID]*assignment
	s.mutex.Lock()
	if service := s.instances[id]; service != nil {
		requests, assignments = service.requests, service.assignments
	}
	s.mutex.Unlock()
	index := slices.IndexFunc(requests, func(r Request) bool { return r.Instance == id })
	if index < 0 || !requests[index].MayHaveData || requests[index].Port == 0 || requests[index].ReplacementNumber != 0 {
		return nil
	}
	r, previous := &requests[index], s.readLastLaunch(name)
	if r.IsLabeled && previous == (lastLaunch{}) {
		return nil
	}
	if epoch := generation.Epoch(); epoch > 0 && !r.isCheckWaived(name) && (previous.port != r.Port || previous.generation.Epoch() < epoch) {
		lostName := s.findLostDirectory(r, name, previous, epoch)
		isKnown := slices.ContainsFunc(requests, func(row Request) bool { return row.Port == r.Port && assignments[row.Instance].name == lostName })
		if lostName != "" && !isKnown {
			return fmt.Errorf("before lumen recover, port %d had the data directory %s, but the plan gives it %s; run lumen move for it and this machine with "+
				"--directory NAME, or rename %[2]s to %[2]s.old if its data is outdated", r.Port, lostName, name)
		}
	}
	if err := s.updateLastLaunch(r, name, generation); err != nil { // a full disk must not prevent the launch
		s.config.Logger.Warn("cannot record the launch beside the data directory", "directory", name, "error", err)
	}
	return nil
}

// findLostDirectory returns the directory in which the port of r ran last, if that was before epoch, and it has data and no identity.
// It returns "" if that is the directory name, whose last launch is previous.
func (s *Store) findLostDirectory(r *Request, name string, previous lastLaunch, epoch region.Epoch) string {
	directories, _ := s.readDirectories(r.Service) // Claim has reported the failure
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
	if found == nil || newest == previous || newest.generation.Epoch() >= epoch || found.identity != nil || !s.hasData(found.name) {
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
	_, err = fmt.Fprintf(file, lastLaunchFormat, r.Port, generation)
	return errors.Join(err, file.Close())
}
