package casetest

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// expectEmptyReply repeats a query to the agent of m1 until it gets a reply.
func expectEmptyReply(t *testing.T, cluster *drilltest.Cluster, name string, recordType uint16, expectedCode int) {
	t.Helper()
	endpoint := netip.AddrPortFrom(cluster.GetPlan().Machines[0].Address, discovery.DefaultDNSPort)
	var reply *dns.Msg
	cluster.WaitUntil(func() bool {
		var err error
		reply, err = dns.Exchange(new(dns.Msg).SetQuestion(name, recordType), endpoint.String())
		return err == nil
	})
	if reply.Rcode != expectedCode || len(reply.Answer) > 0 {
		t.Errorf("expected %s without records:\n%v", dns.RcodeToString[expectedCode], reply)
	}
}

// P5
func TestCase9aAgentWithoutQuorumDeniesNoName(t *testing.T) {
	runVariants(t, map[string]bool{"with_plan": true, "without_plan": false}, func(t *testing.T, hasPlan bool) {
		cluster := drilltest.Start(t, loadConfig(t, formatRegion(`- {name: db, machines: [m2]}`), "", ""))
		waitForReadyCount(cluster, 1)
		leader, followers := cluster.WaitForLeader()
		nodes := append(followers[:1:1], leader)
		if !hasPlan { // any node would supply the plan
			nodes = append(nodes, followers[1])
			requireNoError(t, os.Remove(filepath.Join(cluster.GetLayout().GetMachineDirectory("m1"), datadir.PlanFile)))
		}
		restartNodes := cluster.BeginNodeFault(scenario.KillMajority, nodes...)
		cluster.BeginMachineFault(scenario.KillAgent, "m1")()

		expectEmptyReply(t, cluster, "db.service.lumen.", dns.TypeA, dns.RcodeServerFailure)
		cluster.WaitUntil(func() bool {
			response, err := http.Get(fmt.Sprintf("http://%s:%d/v1/services/db?wait=1s", cluster.GetPlan().Machines[0].Address, discovery.DefaultHTTPPort))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
				t.Errorf("response = %s %v, expected 503 with Retry-After", response.Status, response.Header)
			}
			return true
		})
		restartNodes()
		if lookup, statusCode := cluster.LookUpService("m1", "db", drilltest.Timeout); !lookup.Answered {
			t.Errorf("status = %d after the quorum returned, expected an answer", statusCode)
		}
		cluster.ExpectRecovery()
	})
}

func startSingleService(t *testing.T, name string) *drilltest.Cluster {
	cluster := drilltest.Start(t, loadConfig(t, formatRegion(`- {name: `+name+`, machines: [m1]}`), "", ""))
	cluster.WaitUntil(func() bool {
		lookup, _ := cluster.LookUpService("m1", name, 0)
		return lookup.ReadyCount == 1
	})
	return cluster
}

// A query that waited would end in SERVFAIL.
func TestCase9bAbsentRecordTypeIsNoError(t *testing.T) {
	t.Parallel()
	cluster := startSingleService(t, "db")
	expectEmptyReply(t, cluster, "db.service.lumen.", dns.TypeAAAA, dns.RcodeSuccess)
	expectEmptyReply(t, cluster, "db.service.lumen.", dns.TypeTXT, dns.RcodeSuccess)
}

func TestCase9cEmptyNonTerminalIsNoError(t *testing.T) {
	t.Parallel()
	cluster := startSingleService(t, "db.orders")
	for _, name := range []string{"lumen.", "service.lumen.", "orders.service.lumen."} {
		expectEmptyReply(t, cluster, name, dns.TypeA, dns.RcodeSuccess)
	}
	expectEmptyReply(t, cluster, "other.service.lumen.", dns.TypeA, dns.RcodeNameError)
}
