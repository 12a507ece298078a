package discovery

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/testsupport"
)

const backendCount = 50

// startStockProgram runs a program until the test ends. In its arguments, CONFIG is a file with the given content.
func startStockProgram(t *testing.T, config, name string, arguments ...string) {
	if _, err := exec.LookPath(name); err != nil || testing.Short() {
		t.Skipf("%s is not installed, or -short is set", name)
	}
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "config"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	for i := range arguments {
		arguments[i] = strings.ReplaceAll(arguments[i], "CONFIG", filepath.Join(directory, "config"))
	}
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = directory, t.Output(), t.Output(), time.Second
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // it is killed
}

// expectStableBackends waits for count backends, and requires that 20 later samples list the same.
func expectStableBackends(t *testing.T, count int, listBackends func() []string) {
	t.Helper()
	var expected []string
	testsupport.WaitUntil(t, testTimeout, func() bool {
		expected = listBackends()
		return len(expected) == count
	})
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		if actual := listBackends(); !slices.Equal(actual, expected) {
			t.Fatalf("the backends changed from %v to %v", expected, actual)
		}
	}
}

// Without the first, HAProxy uses one instance of each machine. Without the second, Unbound blocks an agent that has restarted for minutes.
const haproxyOption, unboundOption = "resolve-opts allow-dup-ip", "infra-host-ttl: 1"

func TestRecipesHaveTheTestedOptions(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/discovery.md")
	for _, option := range []string{haproxyOption, unboundOption} {
		if !strings.Contains(string(manual), option) {
			t.Errorf("the manual lacks %q; the error is %v", option, err)
		}
	}
}

func TestHAProxyKeepsItsBackends(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		protocol, template string
		count              int
	}{
		"SRV over TCP": {"tcp@", "60 _wide._tcp.service.lumen", backendCount},
		"A over UDP":   {"", "24 wide.service.lumen:8080", 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, socket := startServer(t), testsupport.NewLoopbackBlock(t).GetEndpoint(1, 9999).String()
			attachFreshView(t, server.Store, backendCount)
			startStockProgram(t, fmt.Sprintf(`global
  stats socket ipv4@%s level admin
resolvers lumen
  nameserver agent %s%s
  accepted_payload_size 65535
  timeout resolve 100ms
  hold valid 100ms
  hold obsolete 100ms
backend wide
  timeout connect 1s
  timeout server 1s
  server-template server %s resolvers lumen resolve-prefer ipv4 %s init-addr none
`, socket, test.protocol, server.dnsAddress, test.template, haproxyOption), "haproxy", "-f", "CONFIG")
			expectStableBackends(t, test.count, func() (backends []string) {
				connection, err := net.Dial("tcp", socket)
				if err != nil {
					return nil
				}
				defer connection.Close()
				fmt.Fprintln(connection, "show servers state wide")
				table, _ := io.ReadAll(connection)
				for line := range strings.Lines(string(table)) {
					if fields := strings.Fields(line); len(fields) > 4 && strings.HasPrefix(fields[4], "127.2.") {
						backends = append(backends, fields[3]+" "+fields[4])
					}
				}
				return backends
			})
		})
	}
}

func TestPrometheusKeepsItsTargets(t *testing.T) {
	t.Parallel()
	server, address := startServer(t), testsupport.NewLoopbackBlock(t).GetEndpoint(1, 9090).String()
	attachFreshView(t, server.Store, backendCount)
	// Dropped targets are listed too, and are never scraped.
	startStockProgram(t, fmt.Sprintf(`scrape_configs:
  - job_name: wide
    http_sd_configs: [{url: "%s/v1/prometheus/wide", refresh_interval: 1s}]
    relabel_configs: [{action: drop, source_labels: [__meta_lumen_service], regex: wide}]
`, server.url), "prometheus", "--config.file=CONFIG", "--storage.tsdb.path=CONFIG.data", "--web.listen-address="+address)
	expectStableBackends(t, backendCount, func() (backends []string) {
		response, err := server.client.Get("http://" + address + "/api/v1/targets")
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		var reply struct {
			Data struct {
				DroppedTargets []struct{ DiscoveredLabels map[string]string }
			}
		}
		_ = json.NewDecoder(response.Body).Decode(&reply) // it is not JSON until Prometheus is ready
		for _, target := range reply.Data.DroppedTargets {
			backends = append(backends, target.DiscoveredLabels["__address__"]+" "+target.DiscoveredLabels["__meta_lumen_index"])
		}
		slices.Sort(backends)
		return backends
	})
}

func TestResolvedForwardsWithoutCaching(t *testing.T) {
	path, err := exec.LookPath("systemd-resolved")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("this needs root, and systemd-resolved on the PATH")
	}
	checkForwarding(t, 4, func(endpoint, upstream netip.AddrPort) {
		// Its files are private mounts, and it runs as nobody, so it changes nothing on the host.
		const script = `mount -t tmpfs none /run && mount -t tmpfs none /etc/systemd && install -m 644 "$1" /etc/systemd/resolved.conf && install "$2" /run/resolved &&
			install -d -o nobody /run/systemd/resolve && exec setpriv --reuid nobody --inh-caps +setpcap --ambient-caps +setpcap /run/resolved`
		config := fmt.Sprintf("[Resolve]\nDNS=%s\nDomains=~lumen\nFallbackDNS=\nLLMNR=no\nMulticastDNS=no\nDNSStubListener=no\nDNSStubListenerExtra=%s\n", upstream, endpoint)
		startStockProgram(t, config, "unshare", "--mount", "sh", "-c", script, "sh", "CONFIG", path)
	})
}

func TestUnboundForwardsWithoutCaching(t *testing.T) {
	checkForwarding(t, backendCount, func(endpoint, upstream netip.AddrPort) {
		startStockProgram(t, fmt.Sprintf(`server:
  interface: %s@%d
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  do-not-query-localhost: no
  domain-insecure: lumen.
  %s
forward-zone:
  name: lumen.
  forward-addr: %s@%d
  forward-no-cache: yes
  forward-tcp-upstream: yes
`, endpoint.Addr(), endpoint.Port(), unboundOption, upstream.Addr(), upstream.Port()), "unbound", "-d", "-c", "CONFIG")
	})
}

// checkForwarding requires that a forwarder lists count instances, and that it shows a withdrawal at once.
func checkForwarding(t *testing.T, count int, startForwarder func(endpoint, upstream netip.AddrPort)) {
	t.Parallel()
	server, endpoint := startServer(t), testsupport.NewLoopbackBlock(t).GetEndpoint(1, 5300)
	view := attachFreshView(t, server.Store, count)
	startForwarder(endpoint, netip.MustParseAddrPort(server.dnsAddress))
	countRecords := func() int {
		reply, _, err := (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion("_wide._tcp.service.lumen.", dns.TypeSRV), endpoint.String())
		if err != nil {
			return 0
		}
		return len(reply.Answer)
	}
	testsupport.WaitUntil(t, testTimeout, func() bool { return countRecords() == count })
	server.Update(func() { view.applyEntry(buildWithdrawal(listInstances(view.Plan(), "wide")[0])) })
	if actual := countRecords(); actual != count-1 {
		t.Errorf("%d records after a withdrawal, expected %d", actual, count-1)
	}
}

func TestTCPQueryOvertakesOneThatWaits(t *testing.T) {
	server := startServer(t)
	attachFreshView(t, server.Store, 3000)
	connection, err := dns.Dial("tcp", server.dnsAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	questions := []dns.Question{{Name: "down.service.lumen.", Qtype: dns.TypeA}, {Name: "wide.service.lumen.", Qtype: dns.TypeA}, {Name: "wide.service.lumen.", Qtype: dns.TypeSRV}}
	for _, question := range questions {
		if err := connection.WriteMsg(new(dns.Msg).SetQuestion(question.Name, question.Qtype)); err != nil {
			t.Fatal(err)
		}
	}
	for _, minRecordCount := range []int{3000, 700, 0} {
		if reply, err := connection.ReadMsg(); err != nil || len(reply.Answer) < minRecordCount || minRecordCount == 0 && reply.Rcode != dns.RcodeServerFailure {
			t.Fatalf("expected at least %d records, or SERVFAIL for none; the error is %v", minRecordCount, err)
		}
	}
}
