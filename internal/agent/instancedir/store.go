package instancedir

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// scanTimeout keeps a directory on a hung disk from delaying the start or the exit of the agent.
const scanTimeout = time.Second

// ErrReassigned says that the instance has got another directory since its name was read.
var ErrReassigned = errors.New("the instance has another data directory")

// Store holds the directories of one machine. Its methods are safe for concurrent use, and only Claim waits for the disk without a limit.
// Each service is scanned and written by itself, so that a disk that hangs delays no other.
type Store struct {
	config    Config
	diskSlots chan struct{}
	updates   sync.WaitGroup

	mutex     sync.Mutex
	services  map[string]*serviceDirectories
	instances map[region.InstanceID]*serviceDirectories
}

type serviceDirectories struct {
	name      string
	diskMutex sync.Mutex // is held from a scan to the last write that follows from it

	// These are under Store.mutex, and are replaced as a whole.
	requests    []Request
	directories []*directory
	assignments map[region.InstanceID]*assignment
	isScanned   bool
}

// Config describes a Store.
type Config struct {
	Path        string // the parent of the directories
	Cluster     string // the fingerprint
	MachineName string
	Records     UIDRecords
	Logger      *slog.Logger
	// SkipsSync is for directories that need not survive a power cut.
	SkipsSync bool
}

// NewStore reads nothing before SetRequests.
func NewStore(config Config) *Store {
	return &Store{config: config, diskSlots: make(chan struct{}, diskSlotCount), services: map[string]*serviceDirectories{}}
}

// SetRequests replaces all requests. In the background it then scans the directories of each service whose requests have changed, labels
// those of an earlier release, and creates the missing ones, so that launches need not. awaitScans waits for those scans.
func (s *Store) SetRequests(requests []Request) (awaitScans func()) {
	byService := map[string][]Request{}
	for _, r := range slices.SortedFunc(slices.Values(requests), compareRequests) {
		byService[r.Service] = append(byService[r.Service], r)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.instances = make(map[region.InstanceID]*serviceDirectories, len(requests))
	for name := range s.services {
		if byService[name] == nil {
			delete(s.services, name)
		}
	}
	var scans sync.WaitGroup
	for name, requests := range byService {
		service := cmp.Or(s.services[name], &serviceDirectories{name: name})
		for _, r := range requests {
			s.services[name], s.instances[r.Instance] = service, service
		}
		if slices.Equal(service.requests, requests) {
			continue
		}
		service.requests, service.isScanned = requests, false
		service.assignments = assignDirectories(&s.config, requests, service.directories, func(string) bool { return true })
		scans.Add(1)
		s.updates.Go(func() { s.prepareDirectories(service, scans.Done) })
	}
	return func() { waitWithTimeout(watchGroup(&scans)) }
}

func watchGroup(group *sync.WaitGroup) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	return done
}

func waitWithTimeout(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(scanTimeout):
	}
}

// WatchUpdates returns a channel that is closed once the background work has ended. No SetRequests may precede that.
func (s *Store) WatchUpdates() <-chan struct{} { return watchGroup(&s.updates) }

// Close waits for the background writes. No other call may follow it.
func (s *Store) Close() { waitWithTimeout(s.WatchUpdates()) }

// GetDirectory returns the name of an instance's directory as of the last scan, and why no launch may use it. The name is "" without a request.
func (s *Store) GetDirectory(id region.InstanceID) (name string, refusal error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if service := s.instances[id]; service != nil && service.isScanned {
		return service.assignments[id].name, service.assignments[id].refusal
	} else if service != nil {
		return service.assignments[id].name, nil
	}
	return "", nil
}

// CheckLaunch returns why Claim or RecordLaunch would refuse an instance now, or as of the last scan once ctx ends. It writes nothing.
func (s *Store) CheckLaunch(ctx context.Context, id region.InstanceID) error {
	_, scanned := s.GetDirectory(id)
	s.mutex.Lock()
	service := s.instances[id]
	s.mutex.Unlock()
	result := make(chan error, 1)
	go func() {
		if scanned != nil && service != nil { // an operator may have removed its cause
			service.diskMutex.Lock()
			_, _ = s.scanDirectories(service) // the refusal then stays
			service.diskMutex.Unlock()
		}
		name, refusal := s.GetDirectory(id)
		if check, isNeeded := s.newLaunchCheck(id, name); refusal == nil && isNeeded {
			refusal = check.findRefusal(check.request.Epoch)
		}
		result <- refusal
	}()
	select {
	case refusal := <-result:
		return refusal
	case <-ctx.Done():
		return scanned
	}
}

// Claim precedes a launch in the directory name, in which no process may run. If that has the instance's identity, it costs one read.
func (s *Store) Claim(id region.InstanceID, name string) error {
	s.mutex.Lock()
	service := s.instances[id]
	if service == nil {
		s.mutex.Unlock()
		return nil
	}
	assigned, isScanned := service.assignments[id], service.isScanned
	s.mutex.Unlock()
	if isScanned && assigned.name == name && assigned.refusal == nil && s.isPrepared(assigned) {
		return nil
	}

	service.diskMutex.Lock()
	defer service.diskMutex.Unlock()
	update, err := s.scanDirectories(service)
	if err != nil {
		return err
	}
	switch assigned = update.assignments[id]; {
	case assigned == nil || assigned.name != name:
		return ErrReassigned
	case assigned.refusal != nil || assigned.identity.Service == "" || s.isPrepared(assigned):
		return assigned.refusal
	}
	err = update.writeAssignment(assigned, assigned.identity)
	if err != nil && assigned.isOwned && len(assigned.otherNames) == 0 { // a full disk must not keep an instance from its own data
		s.config.Logger.Warn("cannot update the identity of a data directory", "directory", name, "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	if assigned.decision.Choice != "" {
		s.endDecision(assigned)
	}
	_, err = s.scanDirectories(service)
	return err
}

// isPrepared relies on the order of the writes: the data directory is created only once the identity is durable.
func (s *Store) isPrepared(assigned *assignment) bool {
	encoded, err := os.ReadFile(filepath.Join(s.config.Path, assigned.name, identityFile))
	if assigned.identity.Service == "" { // the request lacks IsLabeled
		return errors.Is(err, fs.ErrNotExist)
	}
	if !bytes.Equal(encoded, assigned.identity.encode()) || len(assigned.otherNames) > 0 || assigned.decision.Choice != "" {
		return false
	}
	_, err = os.Lstat(filepath.Join(s.config.Path, assigned.name, DataDirectory))
	return err == nil
}

// prepareDirectories makes the writes that take no directory from another UID, since a process may still run there.
func (s *Store) prepareDirectories(service *serviceDirectories, noteScan func()) {
	service.diskMutex.Lock()
	defer service.diskMutex.Unlock()
	update, err := s.scanDirectories(service)
	noteScan()
	if err != nil {
		s.config.Logger.Warn("cannot list the data directories", "error", err)
		return
	}
	var writes sync.WaitGroup
	isWritten := map[string]bool{}
	for _, r := range update.requests {
		assigned := update.assignments[r.Instance]
		identity, isDue := update.findEarlyIdentity(r, assigned)
		if isWritten[assigned.name] || !isDue {
			continue
		}
		isWritten[assigned.name] = true
		writes.Go(func() {
			if err := update.writeAssignment(assigned, identity); err != nil {
				s.config.Logger.Warn("cannot write the identity of a data directory", "directory", assigned.name, "error", err)
			}
		})
	}
	if writes.Wait(); len(isWritten) > 0 {
		_, _ = s.scanDirectories(service) // a launch reports the failure
	}
}

// scanDirectories reads the directories of a service, and assigns them. The caller holds diskMutex.
func (s *Store) scanDirectories(service *serviceDirectories) (*update, error) {
	directories, err := s.readDirectories(service.name)
	for err == nil {
		s.mutex.Lock()
		u := &update{Store: s, requests: service.requests, directories: directories}
		s.mutex.Unlock()
		u.assignments = assignDirectories(&s.config, s.dropAppliedDecisions(u.requests), directories, s.hasData)
		s.mutex.Lock()
		isCurrent := slices.Equal(service.requests, u.requests)
		if isCurrent {
			service.directories, service.assignments, service.isScanned = directories, u.assignments, true
		}
		s.mutex.Unlock()
		if isCurrent {
			return u, nil
		}
	}
	return nil, err
}

func (s *Store) readDirectories(service string) (directories []*directory, _ error) {
	defer s.takeDiskSlot()()
	entries, err := os.ReadDir(s.config.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), service)
		if !hasPrefix {
			continue
		}
		port, isReplacement, isValid := parseNameSuffix(suffix)
		if !isValid {
			continue
		}
		d := &directory{name: entry.Name(), port: port, isReplacement: isReplacement}
		if entry.Type() == fs.ModeSymlink { // its target may be on a disk that is not mounted
			_, d.readError = os.Stat(filepath.Join(s.config.Path, d.name))
		}
		if d.readError == nil {
			d.identity, d.readError = ReadIdentity(filepath.Join(s.config.Path, d.name))
		}
		if d.identity != nil && d.identity.Service != service { // an operator has renamed it to pass the data to this service
			d.identity = nil
		} else if d.identity != nil {
			d.port = d.identity.Port
		}
		if d.readError != nil {
			d.readError = fmt.Errorf("the data directory %s may be its own: %w", d.name, d.readError)
		}
		directories = append(directories, d)
	}
	slices.SortStableFunc(directories, func(a, b *directory) int { return cmp.Compare(len(a.name), len(b.name)) })
	return directories, nil
}

// hasData is also true for a directory that cannot be read, and for a link without a target.
func (s *Store) hasData(name string) bool {
	path := filepath.Join(s.config.Path, name, DataDirectory)
	file, err := os.Open(path)
	if err != nil {
		_, err = os.Lstat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	return !errors.Is(err, io.EOF)
}
