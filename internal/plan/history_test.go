package plan_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/agent/instancedir"
	"lumen.example/lumen.git/internal/agent/instancedir/planrequest"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const hostCount = 5

// planHistory holds the versions of a plan with the service db, and the directories that real stores give its instances. A placement
// is written mHOST:PORT, and in a manifest it may be followed by #ID. Each version starts all its instances.
type planHistory struct {
	t       rapid.TB
	root    string
	replace manifest.ReplacePolicy
	running []region.InstanceID

	reclaimsRows bool
	// isLegacy makes the next version one without UIDs.
	isLegacy bool
	// refusesUnrecorded stands for a move without --directories-checked.
	refusesUnrecorded bool
	// usesRenamedFrom gives a renamed machine another address.
	usesRenamedFrom bool
	// omitsRenamedFrom leaves only that address of usesRenamedFrom.
	omitsRenamedFrom bool
	renameCounts     [hostCount]int
	isDown           [hostCount]bool
	isAbsent         [hostCount]bool // from the next manifest
	isStandby        bool            // agents get each plan, and launch nothing
	generation       region.Generation

	versions      []*plan.Plan
	expiredCount  int // of the first versions, which only a rollback to them reads
	lastSuccessor *plan.Successor
	stores        [hostCount]*instancedir.Store
	storePlans    [hostCount]*plan.Plan
	storeNames    [hostCount]string // of the machines
	launches      []launch          // by index
}

// launch is the result of a start.
type launch struct {
	host    int
	name    string
	refusal error
}

func (h *planHistory) getActive() *plan.Plan { return h.versions[len(h.versions)-1] }

func (h *planHistory) getHostDirectory(host int) string {
	return filepath.Join(h.root, fmt.Sprint("m", host))
}

func (h *planHistory) getDataFile(started launch) string {
	return filepath.Join(h.getHostDirectory(started.host), started.name, instancedir.DataDirectory, "rows")
}

func (h *planHistory) requireSuccess(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatal(err)
	}
}

func (h *planHistory) findMachine(host int) region.MachineID {
	return region.MachineID(slices.IndexFunc(h.getActive().Machines, func(machine plan.Machine) bool { return !machine.IsRemoved && int(machine.Name[1]-'0') == host }))
}

func (h *planHistory) parsePlacement(text string) (placement manifest.Instance) {
	_, err := fmt.Sscanf(text, "m%d:%d", &placement.Machine, &placement.Port)
	h.requireSuccess(err)
	return placement
}

func (h *planHistory) compileManifest(placements string) *plan.Plan {
	service := manifest.Service{Name: "db", Policy: manifest.NewPolicy(), InstanceIDs: map[region.InstanceIndex]string{}}
	for index, entry := range strings.Fields(placements) {
		placement, id, hasID := strings.Cut(entry, "#")
		if service.Instances = append(service.Instances, h.parsePlacement(placement)); hasID {
			service.InstanceIDs[region.InstanceIndex(index)] = id
		}
	}
	service.Replace = h.replace
	declared := &manifest.Manifest{Domains: []manifest.Domain{{Parent: region.NoDomain}}, Services: []manifest.Service{service}, FormerMachineNames: map[region.MachineID]string{}}
	for host, count := range h.renameCounts {
		machine := manifest.Machine{Name: fmt.Sprint("m", host, strings.Repeat("x", count)), Address: netip.AddrFrom4([4]byte{127, 1, 0, byte(host + 1)})}
		if h.usesRenamedFrom && count > 0 {
			machine.Address, declared.FormerMachineNames[region.MachineID(host)] = netip.AddrFrom4([4]byte{127, 1, byte(count), byte(host + 1)}), machine.Name[:len(machine.Name)-1]
		}
		declared.Machines = append(declared.Machines, machine)
	}
	if absent := slices.Index(h.isAbsent[:], true); absent >= 0 {
		declared.Machines, declared.FormerMachineNames = slices.Delete(declared.Machines, absent, absent+1), nil
		for i := range service.Instances {
			if int(service.Instances[i].Machine) > absent {
				service.Instances[i].Machine--
			}
		}
	}
	if h.omitsRenamedFrom {
		clear(declared.FormerMachineNames)
	}
	return plan.Compile(declared)
}

// tryChange activates nothing if the change is ambiguous or refused.
func (h *planHistory) tryChange(change func(*plan.Successor)) error {
	successor := plan.NewSuccessor(h.getActive(), 1)
	successor.NoteProcesses(func(id region.InstanceID) bool { return slices.Contains(h.running, id) }, func(_, former region.InstanceID) bool { return slices.Contains(h.running, former) })
	successor.NoteEarlierPlans(func(yield func(*plan.Plan) bool) {
		for index := len(h.versions) - 2; index >= h.expiredCount && yield(h.versions[index]); index-- {
		}
	})
	h.generation++
	successor.ReclaimRows(h.generation, func(region.InstanceID) bool { return h.reclaimsRows })
	successor.ReclaimMachines(isAnyMachine)
	if h.lastSuccessor = successor; h.isLegacy {
		successor.KeepLegacyFormat()
	}
	if change(successor); len(successor.ListAmbiguities()) > 0 {
		return errAmbiguous
	}
	successor.RevokeMachines(isAnyMachine, isNoMachine)
	next, err := successor.Build()
	if unrecorded := successor.ListUnrecordedDirectories(); h.refusesUnrecorded && len(unrecorded) > 0 {
		return fmt.Errorf("the directories are not recorded: %v", unrecorded)
	}
	if err == nil {
		h.activatePlan(next)
	}
	return err
}

var errAmbiguous = errors.New("the manifest is ambiguous")

func (h *planHistory) changePlan(change func(*plan.Successor)) {
	h.t.Helper()
	h.requireSuccess(h.tryChange(change))
}

func (h *planHistory) tryManifest(placements string) error {
	declared := h.compileManifest(placements)
	if h.versions != nil {
		return h.tryChange(func(successor *plan.Successor) { successor.Declare(declared, true) })
	}
	if h.isLegacy {
		declared = declared.WithoutUIDs()
	}
	h.activatePlan(declared)
	return nil
}

func (h *planHistory) applyManifests(manifests ...string) {
	h.t.Helper()
	for _, placements := range manifests {
		h.requireSuccess(h.tryManifest(placements))
	}
}

func (h *planHistory) tryMove(index int, destination string, choice region.DirectoryChoice) error {
	placement, id := h.parsePlacement(destination), h.getActive().Services[0].Instances[index]
	return h.tryChange(func(s *plan.Successor) {
		s.Move(id, h.findMachine(int(placement.Machine)), placement.Port)
		s.ChooseDirectory(id, choice)
	})
}

func (h *planHistory) moveInstance(index int, destination string) {
	h.t.Helper()
	h.requireSuccess(h.tryMove(index, destination, ""))
}

func (h *planHistory) chooseDirectory(index int, choice region.DirectoryChoice) {
	h.changePlan(func(s *plan.Successor) { s.ChooseDirectory(h.getActive().Services[0].Instances[index], choice) })
}

func (h *planHistory) restoreVersion(index int) {
	h.t.Helper()
	h.changePlan(func(s *plan.Successor) { s.Restore(h.versions[index]) })
}

// loseVersions is lumen recover from a backup with the first keptCount versions, and newly provisioned agents.
func (h *planHistory) loseVersions(keptCount int) {
	h.versions, h.generation, h.stores = h.versions[:keptCount], (h.generation.Epoch() + 1).GetBaseGeneration(), [hostCount]*instancedir.Store{}
}

func (h *planHistory) activatePlan(built *plan.Plan) {
	encoded := built.Encode()
	active, err := plan.Decode(encoded)
	h.requireSuccess(err)
	h.versions, h.launches = append(h.versions, active), make([]launch, len(active.Services[0].Instances))
	for host := range hostCount {
		if h.isDown[host] || h.isAbsent[host] {
			continue
		}
		h.storePlans[host], err = plan.DecodeForMachine(encoded, h.findMachine(host))
		h.requireSuccess(err)
		h.setRequests(host)
		for _, id := range active.Machines[h.findMachine(host)].Instances {
			if !h.isStandby {
				h.launches[active.Instances[id].Index] = h.launchInstance(host, id)
			}
		}
	}
}

// setRequests starts the agent of a host if it has none.
func (h *planHistory) setRequests(host int, replacements ...region.InstanceID) {
	if name := h.getActive().Machines[h.findMachine(host)].Name; h.stores[host] == nil || h.storeNames[host] != name {
		records := planrequest.Records(func() *plan.Plan { return h.storePlans[host] })
		h.storeNames[host], h.stores[host] = name, instancedir.NewStore(instancedir.Config{
			Path: h.getHostDirectory(host), MachineName: name, Records: records, Logger: slog.New(slog.DiscardHandler), SkipsSync: true,
		})
	}
	var requests []instancedir.Request
	for _, id := range slices.Concat(h.storePlans[host].ListHostedInstances(h.findMachine(host)), replacements) {
		request := planrequest.New(h.storePlans[host], id)
		if request.DefaultName = h.getActive().FormatDirectoryName(id.Original()); id.IsReplacement() {
			request.DefaultName = fmt.Sprint("db-r", h.getActive().LocateInstance(id, 0).Index)
		}
		requests = append(requests, request)
	}
	h.stores[host].SetRequests(requests)
	<-h.stores[host].WatchUpdates()
}

// launchInstance leaves an empty file in the data directory.
func (h *planHistory) launchInstance(host int, id region.InstanceID) launch {
	started := launch{host: host, refusal: instancedir.ErrReassigned}
	for attempt := 0; attempt < 2 && errors.Is(started.refusal, instancedir.ErrReassigned); attempt++ {
		started.name, _ = h.stores[host].GetDirectory(id)
		started.refusal = h.stores[host].Claim(id, started.name)
	}
	if started.refusal == nil {
		started.refusal = h.stores[host].RecordLaunch(id, started.name, h.generation+1)
	}
	if started.refusal != nil {
		return started
	}
	identity, err := instancedir.ReadIdentity(filepath.Join(h.getHostDirectory(host), started.name))
	if active := h.getActive(); active.HasUIDs() && (identity == nil || identity.UID != active.GetUID(id) || identity.ReplacementNumber != id.ReplacementNumber()) {
		h.t.Fatalf("%s with UID %s starts in %s, whose identity is %+v (%v)", active.FormatInstance(id), active.GetUID(id), started.name, identity, err)
	}
	h.requireSuccess(os.MkdirAll(filepath.Dir(h.getDataFile(started)), 0o700))
	file, err := os.OpenFile(h.getDataFile(started), os.O_CREATE, 0o600)
	h.requireSuccess(errors.Join(err, file.Close()))
	return started
}

// expectDirectories takes mHOST-PORT-NUMBER or "refused" for each index.
func (h *planHistory) expectDirectories(expected string) {
	h.t.Helper()
	var actual []string
	for _, started := range h.launches {
		if started.refusal != nil {
			actual = append(actual, "refused")
		} else {
			actual = append(actual, fmt.Sprint("m", started.host, strings.TrimPrefix(started.name, "db")))
		}
	}
	if strings.Join(actual, " ") != expected {
		h.t.Errorf("version %d has the directories %v, expected %s; the launches are %v", len(h.versions), actual, expected, h.launches)
	}
}

func (h *planHistory) expectNoRows(host int) {
	h.t.Helper()
	if rows := h.getActive().ListHostedInstances(h.findMachine(host)); len(rows) > 0 {
		h.t.Fatalf("m%d has the rows %v, expected none", host, rows)
	}
}
