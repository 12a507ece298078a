package agent

import (
	"slices"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const lookupServices = `services: [{name: db, machines: [m1]}, {name: app, machines: [m2], depends_on: [db]}, {name: cache, machines: [m1]},
  {name: web, machines: [m2], depends_on: [{service: db, kind: soft}]}, {name: proxy, machines: [m2]}]`

const dbService, appService, cacheService region.ServiceID = 0, 1, 2

var appGrant, webGrant, proxyGrant = region.Grant{Instance: app, Generation: 5}, region.Grant{Instance: 3, Generation: 1}, region.Grant{Instance: 4, Generation: 1}

// newStartingAgent returns an agent on which app and web are starting, and proxy is ready.
func newStartingAgent(t *testing.T) *testAgent {
	inventory := []region.InstanceState{{Grant: webGrant, Phase: region.PhaseAdopted}, {Grant: proxyGrant, Phase: region.PhaseRunning}}
	compiled := regiontest.CompilePlan(t, regiontest.TwoMachines+lookupServices)
	a := &testAgent{t: t, Core: NewCore(0, CoreConfig{Plan: compiled, Machine: 1, BootID: "boot", Nonce: testNonce, Inventory: inventory})}
	a.SetUpstreams(0, testTopology, 0)
	a.GetStarts()
	a.expectLaunches(a.buildUpdate(5), 5)
	return a
}

func (a *testAgent) noteLookup(owner region.Grant, service region.ServiceID) {
	evidence := attribution.Evidence{Time: a.now, Starts: a.GetStarts(), Service: service, Owner: owner}
	if owner == (region.Grant{}) {
		evidence.Candidates = evidence.Starts.Grants
	}
	a.NoteLookup(evidence)
}

// expectLookups compares those of the request that is due after delay, through its encoding.
func (a *testAgent) expectLookups(delay time.Duration, expected ...region.Lookup) {
	a.t.Helper()
	a.now = a.now.Add(delay)
	if delay >= feed.HeartbeatInterval { // otherwise the agent would search for another upstream
		if err := a.ReceiveUpdate(a.now, 0, a.buildUpdate(0)); err != nil {
			a.t.Fatal(err)
		}
	}
	request := a.Flush(a.now).Request
	if request == nil {
		a.t.Fatalf("no request is due after %v", delay)
	}
	decoded, err := protocol.DecodeRequest(request.Encode(), a.config.Plan)
	if err != nil || !slices.Equal(decoded.Heartbeats[0].Lookups, expected) {
		a.t.Fatalf("request = %+v, %v; expected the lookups %+v", decoded, err, expected)
	}
}

func TestLookupIsReportedUntilItsInstanceIsReady(t *testing.T) {
	a := newStartingAgent(t)
	expected := region.Lookup{Grant: appGrant, Service: cacheService, IsIdentified: true}
	a.noteLookup(appGrant, cacheService)
	a.noteLookup(appGrant, cacheService)
	a.expectLookups(reportInterval, expected)
	a.expectLookups(feed.HeartbeatInterval, expected)
	a.noteLookup(appGrant, cacheService)
	expected.IsRepeated = true
	a.ReportState(a.now, buildState(5, region.PhaseExited))
	a.expectLookups(reportInterval, expected)
	a.expectLaunches(a.buildUpdate(6), 6)
	a.expectLookups(feed.HeartbeatInterval, expected)
	a.ReportState(a.now, buildState(6, region.PhaseRunning))
	a.expectLookups(reportInterval)
}

func TestLookupThatReachesTheCoreAfterTheExitIsReported(t *testing.T) {
	a := newStartingAgent(t)
	starts := a.GetStarts()
	a.ReportState(a.now, buildState(5, region.PhaseExited))
	a.ReportState(a.now, region.InstanceState{Grant: webGrant, Phase: region.PhaseRunning})
	a.NoteLookup(attribution.Evidence{Starts: starts, Service: cacheService, Candidates: starts.Grants})
	a.expectLookups(reportInterval, region.Lookup{Grant: appGrant, Service: cacheService})
}

func TestDeclaredLookupsAndThoseOfReadyInstancesAreNoEvidence(t *testing.T) {
	a := newStartingAgent(t)
	a.noteLookup(appGrant, dbService)
	a.noteLookup(appGrant, appService)
	a.noteLookup(proxyGrant, cacheService)
	a.NoteLookup(attribution.Evidence{Starts: a.GetStarts(), Service: cacheService}) // an operator's
	a.expectLookups(feed.HeartbeatInterval)
}

func TestLookupWithoutOwnerCountsForEachStartThatLacksTheEdge(t *testing.T) {
	a := newStartingAgent(t)
	a.noteLookup(region.Grant{}, dbService)
	a.noteLookup(region.Grant{}, cacheService)
	a.expectLookups(reportInterval,
		region.Lookup{Grant: webGrant, Service: dbService}, region.Lookup{Grant: appGrant, Service: cacheService}, region.Lookup{Grant: webGrant, Service: cacheService})
}

func TestPlanChangeDropsDeclaredAndRenumberedLookups(t *testing.T) {
	a := newStartingAgent(t)
	a.noteLookup(region.Grant{}, dbService)
	a.noteLookup(region.Grant{}, cacheService)
	a.noteLookup(webGrant, appService)
	a.followLookupPlan(regiontest.CompilePlan(t, regiontest.TwoMachines+`services: [{name: db, machines: [m1]}, {name: app, machines: [m2]},
  {name: other, machines: [m1]}, {name: web, machines: [m2], depends_on: [db]}]`))
	a.expectLookups(reportInterval, region.Lookup{Grant: webGrant, Service: appService, IsIdentified: true})
}
