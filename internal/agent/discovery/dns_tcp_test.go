package discovery

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

// tcpTest serves connections in memory.
type tcpTest struct {
	resolver
	t        *testing.T
	listener *evictingListener
}

func newTCPTest(t *testing.T) *tcpTest {
	store := NewStore()
	attachFreshView(t, store, 2*maxBufferedInstances)
	listener := &evictingListener{ctx: context.Background(), maxConnections: 2, origin: time.Now(), connections: map[*evictableConnection]struct{}{}}
	return &tcpTest{newResolver(Config{Store: store}), t, listener}
}

// sendQueries opens a connection. The ID of each query is its index.
func (s *tcpTest) sendQueries(services ...string) *dns.Conn {
	clientSocket, serverSocket := net.Pipe()
	s.t.Cleanup(func() {
		clientSocket.Close()
		time.Sleep(2 * defaultWait)
	})
	connection, client := s.listener.wrapSocket(serverSocket), &dns.Conn{Conn: clientSocket}
	s.listener.addConnection(connection)
	go s.answerConnection(s.t.Context(), connection)
	go func() {
		for id, service := range services {
			request := new(dns.Msg).SetQuestion(service+serviceSuffix, dns.TypeA)
			request.Id = uint16(id)
			_ = client.WriteMsg(request) // a failure shows as a missing reply
		}
	}()
	synctest.Wait()
	return client
}

func (s *tcpTest) readReply(client *dns.Conn) *dns.Msg {
	s.t.Helper()
	reply, err := client.ReadMsg()
	if err != nil {
		s.t.Fatal(err)
	}
	return reply
}

func TestQueriesBeyondTheLimitsOfWaitsAreAnsweredAtOnce(t *testing.T) {
	for hasView, expectedWaitCount := range map[bool]int{true: maxUnreadyWaits, false: maxConnectionWaits} {
		synctest.Test(t, func(t *testing.T) {
			s, services, startTime := newTCPTest(t), slices.Repeat([]string{"down"}, 3*maxConnectionWaits), time.Now()
			if !hasView {
				s.store.Attach(nil)
			}
			client, waitCount := s.sendQueries(services...), 0
			for range services {
				if s.readReply(client); time.Since(startTime) > 0 {
					waitCount++
				}
			}
			if waitCount != expectedWaitCount {
				t.Errorf("hasView %t: %d queries waited, expected %d", hasView, waitCount, expectedWaitCount)
			}
		})
	}
}

func TestIdleConnectionIsEvictedAndAWaitingLookupIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTCPTest(t)
		client := s.sendQueries("down")
		if s.listener.evictConnection() {
			t.Fatal("the connection was evicted while its lookup waited")
		}
		s.readReply(client)
		synctest.Wait()
		if !s.listener.evictConnection() {
			t.Error("the connection was not evicted after its reply")
		}
	})
}

func TestLargeDNSAnswerWaitsForItsTurnAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTCPTest(t)
		s.streaming.TryAcquire(maxActiveStreams)
		client := s.sendQueries("wide", "db")
		if reply := s.readReply(client); reply.Id != 1 {
			t.Fatalf("the first reply has ID %d, expected 1", reply.Id)
		}
		s.streaming.Release(maxActiveStreams)
		if actual := len(s.readReply(client).Answer); actual != 2*maxBufferedInstances {
			t.Errorf("%d records, expected %d", actual, 2*maxBufferedInstances)
		}
	})
}
