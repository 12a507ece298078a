package supervisor

import (
	"os"
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// P5
func TestListenerOfAnotherUnitPassesNoProbe(t *testing.T) {
	t.Parallel()
	cache := newPodSpec(8000)
	cache.ServiceName = "cache"
	for _, test := range []struct {
		cgroups  []string
		expected bool
	}{
		{[]string{"/system.slice/cache.service"}, true},
		{[]string{"/system.slice/cache.service/worker"}, true},
		{[]string{"/system.slice/cache.service", "/system.slice/db.service"}, false},
		{[]string{"/system.slice/memcache.service", "/cache"}, false},
	} {
		if actual := (listenerOwners{cgroups: test.cgroups}).findOtherOwner(portUser{Spec: newPodSpec(8000)}, []portUser{{Spec: cache}}, 1) != nil; actual != test.expected {
			t.Errorf("with listeners in %q, the probe of db fails: %t, expected %t", test.cgroups, actual, test.expected)
		}
	}
}

// G5
func TestUnitMayBeProbedThroughAnotherUnit(t *testing.T) {
	t.Parallel()
	spec, proxy := newPodSpec(0), newPodSpec(8000)
	spec.Probe.Port, proxy.ServiceName = 8000, "proxy"
	if holder := (listenerOwners{cgroups: []string{"/system.slice/proxy.service"}}).findOtherOwner(portUser{Spec: spec}, []portUser{{Spec: proxy, isProbed: true}}, 1); holder != nil {
		t.Errorf("the listener of %s fails the probe, expected it to pass", holder.ServiceName)
	}
}

// P5
func TestOneListenerMakesAtMostOneInstanceReady(t *testing.T) {
	t.Parallel()
	task := CallerRecord{ID: "task", Process: identifyProcess(t, os.Getpid())}
	for name, test := range map[string]struct {
		callers  [2]CallerRecord
		expected [2]bool
	}{
		"no identity":          {[2]CallerRecord{{ID: "a"}, {ID: "b"}}, [2]bool{false, false}},
		"task":                 {[2]CallerRecord{task, {ID: "b"}}, [2]bool{true, false}},
		"pod":                  {[2]CallerRecord{{ID: "a"}, addCgroup(t, CallerRecord{ID: "b"}, os.Getpid())}, [2]bool{false, true}},
		"pod without listener": {[2]CallerRecord{{ID: "a"}, addCgroup(t, CallerRecord{ID: "b"}, startSleep(t).Process.Pid)}, [2]bool{true, false}},
		"another address":      {[2]CallerRecord{{ID: "a"}, newDeletedPod("b")}, [2]bool{true, false}},
	} {
		server, port := listenAsPod(t, "")
		specs := []Spec{newPodSpec(port), newPodSpec(port)}
		specs[1].ServiceName = "cache"
		m := newTestMachine(t, specs...)
		m.settings.Address = server.Address
		m.reopen()
		m.MatchCallers([]region.InstanceState{buildRow(0, region.PhaseIdle), buildRow(1, region.PhaseIdle)})
		for id, caller := range test.callers {
			caller.Service = specs[id].ServiceName
			m.NotePassedCaller(caller)
		}
		m.Observe([]region.InstanceID{0, 1})
		for id, isReady := range test.expected {
			t.Logf("%s: instance %d", name, id)
			m.expectGrantPhases(region.Grant{Instance: region.InstanceID(id)}, map[bool]region.Phase{true: region.PhaseObserved, false: region.PhaseUnobserved}[isReady])
		}
	}
}

func TestExternalInstancesShareAPortOnlyWithASocketEach(t *testing.T) {
	t.Parallel()
	user := portUser{Spec: newPodSpec(8000), isProbed: true}
	user.Type = manifest.TypeExternal
	for sharingCount := range 3 {
		if fails := (listenerOwners{}).findOtherOwner(user, []portUser{user}, sharingCount) != nil; fails != (sharingCount < 2) {
			t.Errorf("with %d sockets for 2 instances, the probe fails: %t", sharingCount, fails)
		}
	}
}
