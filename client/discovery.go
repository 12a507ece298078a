package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// DefaultDiscoveryURL is where an agent answers unless it was given another address.
	DefaultDiscoveryURL = "http://127.0.0.1:7480"
	// AllInstances is the limit that asks for every ready instance.
	AllInstances = 0

	// pollWait is how long the agent may hold one request. pollTimeout abandons a paused agent's connection.
	pollWait    = 30 * time.Second
	pollTimeout = pollWait + 10*time.Second
)

// Answer lists ready instances of one service.
type Answer struct {
	Service     string `json:"service"`
	LedgerIndex uint64 `json:"ledger_index"`
	// AgeMilliseconds is an upper bound on the staleness of the answer when the agent gave it.
	AgeMilliseconds int64 `json:"age_ms"`
	// ReadyCount counts all ready instances. Instances is a subset, and each is equally likely to be first.
	ReadyCount int        `json:"ready_count"`
	Instances  []Instance `json:"instances"`
}

// Instance is one ready instance. Port is 0 if it has none.
type Instance struct {
	Index   int        `json:"index"`
	Machine string     `json:"machine"`
	Address netip.Addr `json:"address"`
	Port    uint16     `json:"port"`
}

// GetEndpoint returns the address and port to connect to.
func (i Instance) GetEndpoint() netip.AddrPort { return netip.AddrPortFrom(i.Address, i.Port) }

// Discovery asks a machine's agent which instances are ready. It uses no proxy, caches nothing, and
// is safe for concurrent use.
type Discovery struct {
	baseURL string
	http    *http.Client
}

// NewDiscovery returns a client for the agent at baseURL. An empty baseURL selects LUMEN_DISCOVERY_URL,
// which the agent sets for its instances, or else DefaultDiscoveryURL.
func NewDiscovery(baseURL string) (*Discovery, error) {
	baseURL = cmp.Or(baseURL, os.Getenv("LUMEN_DISCOVERY_URL"), DefaultDiscoveryURL)
	if parsed, err := url.Parse(baseURL); err != nil || parsed.Scheme != "http" || parsed.Host == "" {
		return nil, fmt.Errorf("discovery URL %q does not have the form http://ADDRESS:PORT", baseURL)
	}
	const maxIdleConnections = 64
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnections}
	return &Discovery{baseURL: strings.TrimSuffix(baseURL, "/"), http: &http.Client{Transport: transport}}, nil
}

// Close closes the idle connections.
func (d *Discovery) Close() { d.http.CloseIdleConnections() }

// LookUp returns up to limit ready instances of service; there may be none. While the agent is
// unreachable or has no fresh answer, it retries until ctx ends. An undeclared service yields an
// *Error with status 404.
func (d *Discovery) LookUp(ctx context.Context, service string, limit int) (Answer, error) {
	return d.awaitAnswer(ctx, service, limit, 0)
}

// Watch yields the result of LookUp, and then each answer that differs from the previous one. It
// may skip intermediate states. With more than limit ready instances, it also yields another subset
// every 30 s. While the agent has no fresh answer it yields nothing, so the last one may be stale.
// An error, which includes the end of ctx, ends the sequence.
func (d *Discovery) Watch(ctx context.Context, service string, limit int) iter.Seq2[Answer, error] {
	return func(yield func(Answer, error) bool) {
		previous := Answer{ReadyCount: -1}
		for {
			answer, err := d.awaitAnswer(ctx, service, limit, previous.LedgerIndex)
			if err != nil {
				yield(Answer{}, err)
				return
			}
			sorted := slices.SortedFunc(slices.Values(answer.Instances), func(a, b Instance) int { return a.Index - b.Index })
			isChanged := answer.ReadyCount != previous.ReadyCount || !slices.Equal(sorted, previous.Instances)
			if isChanged && !yield(answer, nil) {
				return
			}
			previous = Answer{LedgerIndex: answer.LedgerIndex, ReadyCount: answer.ReadyCount, Instances: sorted}
		}
	}
}

func (d *Discovery) awaitAnswer(ctx context.Context, service string, limit int, afterIndex uint64) (Answer, error) {
	for {
		answer, retryAfter, err := d.requestAnswer(ctx, service, limit, afterIndex)
		if err == nil {
			return answer, nil
		}
		if failure, isResponse := errors.AsType[*Error](err); isResponse && failure.StatusCode != http.StatusServiceUnavailable {
			return Answer{}, fmt.Errorf("look up service %q: %w", service, err)
		}
		// The agent may return with a recovered ledger, whose indexes are not comparable.
		afterIndex = 0
		select {
		case <-time.After(max(retryAfter, retryInterval) + rand.N(retryInterval)):
		case <-ctx.Done():
			return Answer{}, fmt.Errorf("look up service %q: %w (last attempt: %w)", service, ctx.Err(), err)
		}
	}
}

func (d *Discovery) requestAnswer(
	ctx context.Context, service string, limit int, afterIndex uint64,
) (answer Answer, retryAfter time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	target := fmt.Sprintf("%s/v1/services/%s?limit=%d&index=%d&wait=%s", d.baseURL, url.PathEscape(service), limit, afterIndex, pollWait)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return Answer{}, 0, err
	}
	response, err := d.http.Do(request)
	if err != nil {
		return Answer{}, 0, err
	}
	retrySeconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // 0 without the header
	err = decodeResponse(response, &answer)
	return answer, time.Duration(retrySeconds) * time.Second, err
}
