package discovery

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/internal/testsupport"
)

func formatRequest(method, lookup string) string {
	return method + " " + lookupPath + lookup + " HTTP/1.1\r\nHost: localhost\r\n\r\n"
}

// expectInstanceCount reads one response, which must list that many distinct instances.
func expectInstanceCount(t *testing.T, reader *bufio.Reader, expected int) {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var answer struct{ Instances []struct{ Index int } }
	err = json.NewDecoder(response.Body).Decode(&answer)
	indexes := map[int]bool{}
	for _, instance := range answer.Instances {
		indexes[instance.Index] = true
	}
	if err != nil || len(indexes) != expected || len(answer.Instances) != expected {
		t.Fatalf("status %d with %d distinct instances and error %v, expected %d", response.StatusCode, len(indexes), err, expected)
	}
}

func TestA11AnswerDoesNotWaitForTheNextPipelinedRequest(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	attachFreshView(t, server.Store, 0)
	for _, next := range []string{formatRequest("GET", "db?index=10&wait=10m"), "GET /v1/serv"} {
		connection := server.dialHTTP(t)
		_ = connection.SetDeadline(time.Now().Add(httpReadTimeout - time.Second))
		fmt.Fprint(connection, formatRequest("GET", "db")+next)
		expectInstanceCount(t, bufio.NewReader(connection), 2)
	}
}

func TestStreamedAnswersKeepTheConnectionUsable(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	attachFreshView(t, server.Store, 5000)
	connection := server.dialHTTP(t)
	reader := bufio.NewReader(connection)
	for range maxActiveStreams + 1 {
		fmt.Fprint(connection, formatRequest("HEAD", "wide?limit=0")+formatRequest("GET", "wide?limit=0")+
			formatRequest("GET", "wide?limit=257&index=10&wait=1ms")+formatRequest("GET", "wide?limit=256"))
		response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodHead})
		if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("HEAD = %v, %v; expected status 200", response, err)
		}
		for _, expected := range []int{5000, 257, 256} {
			expectInstanceCount(t, reader, expected)
		}
	}
}

// It is not parallel, because it measures the heap of the whole process.
func TestA12LargeAnswersForStalledClientsUseBoundedMemory(t *testing.T) {
	testsupport.SkipIfShort(t)
	const clientCount, instanceCount, maxBytesPerClient = 300, 50_000, 100 << 10
	server := startServer(t)
	attachFreshView(t, server.Store, instanceCount)
	measureHeap := func() int {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int(memory.HeapAlloc)
	}
	heapBefore, readers := measureHeap(), make([]*bufio.Reader, clientCount)
	for i := range readers {
		connection := server.dialHTTP(t)
		fmt.Fprint(connection, formatRequest("GET", "wide?limit=0"))
		readers[i] = bufio.NewReader(connection)
	}
	server.expectStatus(t, "/v1/services/db", http.StatusOK)
	for _, reader := range readers {
		if _, err := reader.Peek(1); err != nil {
			t.Fatal(err)
		}
	}
	if actual := (measureHeap() - heapBefore) / clientCount; actual > maxBytesPerClient {
		t.Errorf("each stalled client holds %d bytes, expected at most %d", actual, maxBytesPerClient)
	}
	for _, reader := range []*bufio.Reader{readers[0], readers[clientCount-1]} {
		expectInstanceCount(t, reader, instanceCount)
	}
}

func TestA12IdleConnectionsDoNotKeepOthersOut(t *testing.T) {
	testsupport.SkipIfShort(t)
	server := startServer(t)
	view := attachFreshView(t, server.Store, 0)
	poll := server.dialHTTP(t)
	_ = poll.SetDeadline(time.Time{})
	fmt.Fprint(poll, formatRequest("GET", "db?index=10&wait=5m"))
	for range maxHTTPConnections + 300 {
		connection := server.dialHTTP(t)
		fmt.Fprint(connection, formatRequest("GET", "db"))
		expectInstanceCount(t, bufio.NewReader(connection), 2)
	}
	server.Update(func() { view.applyEntry(buildWithdrawal(listInstances(view.Plan(), "db")[0])) })
	expectInstanceCount(t, bufio.NewReader(poll), 1) // the oldest connection, which was not idle
}

func TestA12IdleDNSConnectionsDoNotKeepOthersOut(t *testing.T) {
	const libraryIdleTimeout = 8 * time.Second // after which dns.Server would close the first ones
	server := startServer(t)
	attachFreshView(t, server.Store, 0)
	for range maxDNSConnections + 100 {
		connection, err := net.Dial("tcp", server.dnsAddress)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		client := dns.Client{Timeout: libraryIdleTimeout / 2}
		if _, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion("db"+serviceSuffix, dns.TypeA), &dns.Conn{Conn: connection}); err != nil {
			t.Fatal(err)
		}
	}
}
