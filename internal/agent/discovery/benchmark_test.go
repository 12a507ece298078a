package discovery

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"testing"

	"github.com/miekg/dns"
)

func BenchmarkLookup(b *testing.B) {
	const instanceCount = 100_000
	compiled := compileRegion(b, instanceCount)
	for _, readyCount := range []int{3, instanceCount / 2, instanceCount} {
		view := newReadyView(compiled)
		view.applyEntry(buildWithdrawal(listInstances(compiled, "wide")[readyCount:]...))
		view.RecordProof(0)
		for _, cache := range []*Cache{nil, new(Cache)} {
			b.Run(fmt.Sprintf("ready=%d/cache=%v", readyCount, cache != nil), func(b *testing.B) {
				b.ReportAllocs()
				query := Query{Service: "wide", Limit: DefaultLimit, Cache: cache}
				for b.Loop() {
					query.Machine++
					if answer, _ := Lookup(view.View, 0, query); answer.ReadyCount != readyCount {
						b.Fatalf("ReadyCount = %d, expected %d", answer.ReadyCount, readyCount)
					}
				}
			})
		}
	}
}

// BenchmarkDNSRoundTrip uses one UDP client that allocates nothing, so allocations are the server's.
func BenchmarkDNSRoundTrip(b *testing.B) {
	server := startServer(b)
	attachFreshView(b, server.Store, 100_000)
	connection, err := dns.Dial("udp", server.dnsAddress)
	if err != nil {
		b.Fatal(err)
	}
	defer connection.Close()
	for _, service := range []string{"db.orders", "wide"} {
		for _, recordType := range []uint16{dns.TypeA, dns.TypeSRV} {
			b.Run(service+"/"+dns.TypeToString[recordType], func(b *testing.B) {
				request, _ := new(dns.Msg).SetQuestion(service+serviceSuffix, recordType).Pack()
				reply := make([]byte, dns.MinMsgSize)
				const answerCountOffset = 7
				b.ReportAllocs()
				for b.Loop() {
					_, err = connection.Write(request)
					if err == nil {
						_, err = connection.Read(reply)
					}
					if err != nil || reply[answerCountOffset] == 0 {
						b.Fatalf("no answer record: %v", err)
					}
				}
			})
		}
	}
}

// BenchmarkHTTPRoundTrip includes the time and allocations of one net/http client.
func BenchmarkHTTPRoundTrip(b *testing.B) {
	server := startServer(b)
	attachFreshView(b, server.Store, 100_000)
	for _, service := range []string{"db.orders", "wide"} {
		b.Run(service, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				response, err := server.client.Get(server.url + "/v1/services/" + service)
				if err != nil || response.StatusCode != http.StatusOK {
					b.Fatalf("GET = %v, %v", response, err)
				}
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		})
	}
}

// BenchmarkIdleServer reports what each of many servers in one process keeps after a request on each socket.
func BenchmarkIdleServer(b *testing.B) {
	measureUsage := func() (bytes, goroutines float64) {
		var memory runtime.MemStats
		for range 4 { // Each collection halves the unused stacks, and two empty the pools.
			runtime.GC()
		}
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc + memory.StackInuse), float64(runtime.NumGoroutine())
	}
	bytesBefore, goroutinesBefore := measureUsage()
	for b.Loop() {
		startServer(b).client.CloseIdleConnections()
	}
	bytes, goroutines := measureUsage()
	b.ReportMetric((bytes-bytesBefore)/float64(b.N), "B/server")
	b.ReportMetric((goroutines-goroutinesBefore)/float64(b.N), "goroutines/server")
}
