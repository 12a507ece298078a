package measure

import (
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/history/historytest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

func TestStartableInstancesAndBound(t *testing.T) {
	const (
		hardApp  = `, {name: app, machines: [m2], depends_on: [db]}`
		softApp  = `, {name: app, machines: [m2], start_estimate: 1000s, soft_timeout: 100s, depends_on: [{service: db, kind: soft}]}`
		localApp = `, {name: app, machines: [m1, m2, m3], depends_on: [{service: db, scope: machine}]}`
		database = `{name: db, machines: [m1]}`
	)
	// Every start takes 30 s, except that of db/0.
	for _, test := range []struct {
		name, services, faults string
		duration, boot         time.Duration // of db/0 and m1
		failures               int32
		expectedStartable      int
		expectedSeconds        float64
	}{
		{name: "chain", services: database + hardApp, duration: 10 * time.Second, boot: 5 * time.Second, expectedStartable: 2, expectedSeconds: 45},
		{name: "backoff", services: database, duration: time.Second, failures: 8, expectedStartable: 1, expectedSeconds: 9 + 63 + 80},
		{name: "reboot ends the backoff", services: database, faults: `{at: 40s, action: power_cut, for: 1s}`, duration: time.Second, failures: 6, expectedStartable: 1, expectedSeconds: 42},
		{name: "dead machine", services: database + hardApp, boot: never},
		{name: "hang", services: database + hardApp, duration: never},
		{name: "always fails", services: database + hardApp, duration: time.Hour, failures: scenario.Always},
		{name: "start_timeout", services: `{name: db, machines: [m1], start_timeout: 5s}`, duration: 6 * time.Second},
		{name: "max_attempts", services: `{name: db, machines: [m1], max_attempts: 2}`, failures: 2},
		{name: "last attempt", services: `{name: db, machines: [m1], max_attempts: 2}`, failures: 1, expectedStartable: 1, expectedSeconds: 1},
		{name: "soft edge", services: database + softApp, duration: 50 * time.Second, expectedStartable: 2, expectedSeconds: 1050},
		{name: "soft_timeout", services: database + softApp, duration: 500 * time.Second, expectedStartable: 2, expectedSeconds: 1100},
		{name: "B4 soft_timeout is paid once", services: database + softApp + `, {name: web, machines: [m2], soft_timeout: 100s, depends_on: [app, {service: db, kind: soft}]},
			{name: cdn, machines: [m2], start_estimate: 1h, depends_on: [web]}`, duration: time.Hour, expectedStartable: 4, expectedSeconds: 4730},
		{name: "soft target cannot start", services: database + softApp, duration: never, expectedStartable: 1, expectedSeconds: 1000},
		{name: "soft target fails", services: database + softApp, duration: time.Second, failures: 5, expectedStartable: 2, expectedSeconds: 1006},
		{name: "soft cycle", services: `{name: db, machines: [m1], depends_on: [app]}` + softApp, duration: time.Second, expectedStartable: 2, expectedSeconds: 1001},
		{name: "machine scope", services: `{name: db, machines: [m1, m2]}` + localApp, duration: time.Minute, expectedStartable: 5, expectedSeconds: 90},
		{name: "machine scope ignores min_ready", services: `{name: db, machines: [m1, m2], min_ready: 2}` + localApp, duration: never, expectedStartable: 3, expectedSeconds: 60},
		{name: "start_together", services: `{name: db, machines: [m1, m2], start_together: true}`, boot: time.Minute, expectedStartable: 2, expectedSeconds: 90},
		{name: "no quorum", services: `{name: db, machines: [m1, m2], start_together: true}`, boot: never},
		{name: "start limit", services: `{name: db, machines: [m1, m1, m2, m2], min_ready: 3, max_starts: 1}` + hardApp, duration: time.Second, expectedStartable: 5, expectedSeconds: 91},
		{name: "straggler within 1%", services: `{name: db, machines: [m1` + strings.Repeat(", m2", 99) + `]}`, duration: time.Hour, expectedStartable: 100, expectedSeconds: 30},
		{name: "straggler beyond 1%", services: `{name: db, machines: [m1` + strings.Repeat(", m2", 98) + `]}`, duration: time.Hour, expectedStartable: 99, expectedSeconds: 3600},
	} {
		t.Run(test.name, func(t *testing.T) {
			declared, played := historytest.LoadRegion(t, test.services, test.faults)
			played.Boot[0], played.Starts[0][0] = test.boot, scenario.Start{Duration: test.duration, Failures: test.failures}
			if actual := Analyze(topology.New(declared), played); actual.StartableCount != test.expectedStartable || actual.Bound.Seconds() != test.expectedSeconds {
				t.Errorf("%d startable and bound %v, expected %d and %vs", actual.StartableCount, actual.Bound, test.expectedStartable, test.expectedSeconds)
			}
		})
	}
}
