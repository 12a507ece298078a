package discovery

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/region"
)

const testRepeatInterval = time.Second

// watchedServer has a start that declares no service. Each search and each report sends a line to events.
type watchedServer struct {
	testServer
	view   testView
	events chan string
}

func startWatchedServer(t *testing.T) watchedServer {
	s := watchedServer{events: make(chan string, 100)}
	watcher := attribution.NewWatcher(testRepeatInterval, func(evidence attribution.Evidence) {
		s.events <- fmt.Sprintf("report of %s with %d candidates", strings.ToLower(evidence.Starts.Plan.Services[evidence.Service].Name), len(evidence.Candidates))
	})
	s.testServer = startServerWithWatcher(t, watcher)
	s.view = attachFreshView(t, s.Store, 1)
	s.Update(func() { s.view.Plan().Services[0].MinReady = 2 }) // both instances of db
	starts := &attribution.Starts{Plan: s.view.Plan(), Grants: []region.Grant{{Instance: listInstances(s.view.Plan(), "wide")[0], Generation: 1}}}
	watcher.SetStarts(starts, func(client, server net.Addr, _ []region.Grant) (region.Grant, []region.Grant) {
		s.events <- fmt.Sprintf("search of %s from %s to %s", client.Network(), client, server)
		return region.Grant{}, nil
	})
	return s
}

func (s watchedServer) expectEvents(t *testing.T, prefixes ...string) {
	t.Helper()
	for _, expected := range prefixes {
		select {
		case actual := <-s.events:
			if !strings.HasPrefix(actual, expected) {
				t.Fatalf("event = %q, expected %q", actual, expected)
			}
		case <-time.After(testTimeout):
			t.Fatalf("no event, expected %q", expected)
		}
	}
}

func TestDNSQueryIsWatchedOnceUnlessItsServiceIsReady(t *testing.T) {
	for _, protocol := range []string{"udp", "tcp"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			s := startWatchedServer(t)
			sendQuery := func(service string, expectedCode int) (search string) {
				client := &dns.Client{Net: protocol, Timeout: testTimeout}
				connection, err := client.Dial(s.dnsAddress)
				if err != nil {
					t.Fatal(err)
				}
				defer connection.Close()
				if reply, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion(service+serviceSuffix, dns.TypeA), connection); err != nil || reply.Rcode != expectedCode {
					t.Fatalf("the reply for %s is %v, %v; expected the code %d", service, reply, err, expectedCode)
				}
				return fmt.Sprintf("search of %s from %s to %s", protocol, connection.LocalAddr(), s.dnsAddress)
			}
			sendQuery("db", dns.RcodeSuccess)
			sendQuery("unknown", dns.RcodeNameError)
			s.expectEvents(t, sendQuery("down", dns.RcodeServerFailure), "report of down with 1 candidates")
			s.Update(func() { s.view.applyEntry(buildWithdrawal(listInstances(s.view.Plan(), "db")[1])) })
			s.expectEvents(t, sendQuery("db", dns.RcodeSuccess), "report of db") // it is below min_ready
		})
	}
}

func TestHTTPLookupIsWatchedWhileItsServiceIsNotReady(t *testing.T) {
	s := startWatchedServer(t)
	s.expectStatus(t, "/v1/services/db", http.StatusOK)
	s.expectStatus(t, "/v1/services/down?wait=0s", http.StatusOK)
	s.expectEvents(t, "search of tcp", "report of down with 0 candidates")
}

func TestWatchIsReportedRepeatedlyWhileItWaitsForSuspendedInstances(t *testing.T) {
	s := startWatchedServer(t)
	fmt.Fprintf(s.dialHTTP(t), "GET /v1/services/db?index=%d HTTP/1.0\r\n\r\n", initialIndex)
	s.Update(func() { s.view.applyEntry(buildSuspension(0, 1)) })
	s.expectEvents(t, "search of tcp", "report of db")
	time.Sleep(testRepeatInterval)
	s.Update(func() {})
	s.expectEvents(t, "report of db")
}
