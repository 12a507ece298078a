package supervisor

import (
	"testing"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/testsupport"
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
		if actual := findOtherHolder(newPodSpec(8000), map[region.InstanceID]Spec{1: cache}, nil, test.cgroups) != nil; actual != test.expected {
			t.Errorf("with listeners in %q, the probe of db fails: %t, expected %t", test.cgroups, actual, test.expected)
		}
	}
}

// G5
func TestUnitMayBeProbedThroughAnotherUnit(t *testing.T) {
	t.Parallel()
	spec, proxy := newPodSpec(0), newPodSpec(8000)
	spec.Probe.Port, proxy.ServiceName = 8000, "proxy"
	if holder := findOtherHolder(spec, map[region.InstanceID]Spec{1: proxy}, nil, []string{"/system.slice/proxy.service"}); holder != nil {
		t.Errorf("the listener of %s fails the probe, expected it to pass", holder.ServiceName)
	}
}

func TestKnownListenerWithoutMarkerOrUnitPassesTwoProbes(t *testing.T) {
	t.Parallel()
	caller, port := listenAsPod(t, "db-0")
	m := newTestMachine(t, newPodSpec(port), newPodSpec(port))
	m.settings.Address = caller.Address
	m.reopen()
	isReady := func(id region.InstanceID) bool {
		return m.newAttempt(m.newRecord(region.Grant{Instance: id}, region.PhaseIdle)).checkReadiness(t.Context(), &portGuard{}, 0) == nil
	}
	testsupport.ExpectKnownIssue(t, isReady(0) && isReady(1), "one listener passes the probes of two instances")
}

// The listener stands for another program at the address of a deleted pod with hostNetwork.
func TestKnownDeletedCallerWithoutSandboxPassesItsProbe(t *testing.T) {
	t.Parallel()
	other, port := listenAsPod(t, "other")
	m := newTestMachine(t, newPodSpec(port))
	m.settings.Address = other.Address
	m.reopen()
	r := m.newRecord(region.Grant{}, region.PhaseIdle)
	r.Caller = CallerRecord{Service: "db", ID: "deleted", Address: other.Address}
	testsupport.ExpectKnownIssue(t, m.newAttempt(r).checkReadiness(t.Context(), &portGuard{}, 0) == nil, "another program passes the probe of a deleted pod in the host's network")
}
