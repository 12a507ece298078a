package main

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
)

// startLoad adds the requests that the drill's own checked lookups lack, and that could leak: DNS
// queries, watches that the client abandons, and status calls. Their answers are only counted.
func (s *soak) startLoad(ctx context.Context) (stopLoad func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index, machine := range s.cluster.GetPlan().Machines {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(s.seed, ^uint64(index)))
			for ctx.Err() == nil {
				s.queryDNS(ctx, machine.Address, drawElement(random, lookupServices), drawElement(random, []string{"udp", "tcp"}))
				s.watchService(ctx, machine.Address, drawElement(random, lookupServices), drawDuration(random, time.Second))
			}
		})
	}
	clients.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			if status, err := s.cluster.GetOperator().GetStatus(ctx); err == nil && status.Progress != nil {
				s.incrementCount("answers: status")
			}
		}
	})
	return func() {
		cancel()
		clients.Wait()
	}
}

func (s *soak) queryDNS(ctx context.Context, address netip.Addr, service, network string) {
	query := new(dns.Msg).SetQuestion(service+".service.lumen.", dns.TypeA)
	reply, _, err := (&dns.Client{Net: network}).ExchangeContext(ctx, query, netip.AddrPortFrom(address, discovery.DefaultDNSPort).String())
	if err == nil && reply.Rcode == dns.RcodeSuccess {
		s.incrementCount("answers: DNS")
	}
}

func (s *soak) watchService(ctx context.Context, address netip.Addr, service string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	agent, _ := client.NewDiscovery("http://" + netip.AddrPortFrom(address, discovery.DefaultHTTPPort).String()) // the URL is valid
	defer agent.Close()
	for _, err := range agent.Watch(ctx, service, client.AllInstances) {
		if err == nil {
			s.incrementCount("answers: watch")
		}
	}
}
