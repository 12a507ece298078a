package discovery

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/testsupport"
)

func newPublicClient(t *testing.T, baseURL string) *client.Discovery {
	discovery, err := client.NewDiscovery(baseURL)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(discovery.Close)
	return discovery
}

func TestClientLookUp(t *testing.T) {
	server := startServer(t)
	discovery := newPublicClient(t, server.url)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := discovery.LookUp(ctx, "db", 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("LookUp() without a view = %v, expected the context's error", err)
	}
	attachFreshView(t, server.Store, 0)
	answer, err := discovery.LookUp(t.Context(), "db.orders", 1)
	if err != nil || len(answer.Instances) != 1 || answer.Instances[0].GetEndpoint().String() != "127.1.0.1:5433" {
		t.Errorf("LookUp() = %+v, %v; expected 127.1.0.1:5433", answer, err)
	}
	_, err = discovery.LookUp(t.Context(), "db?other", 1)
	if failure, isResponse := errors.AsType[*client.Error](err); !isResponse || failure.StatusCode != http.StatusNotFound {
		t.Errorf("LookUp() of an undeclared name = %v, expected status 404", err)
	}
}

func TestClientWatchSurvivesServerRestart(t *testing.T) {
	block := testsupport.NewLoopbackBlock(t)
	serveStore := func(store *Store) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			if err := Serve(ctx, Config{Store: store, Address: block.GetAddress(1), Logger: slog.New(slog.DiscardHandler)}); err != nil {
				t.Error(err)
			}
		})
		return func() { cancel(); group.Wait() }
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	discovery := newPublicClient(t, "http://"+block.GetEndpoint(1, DefaultHTTPPort).String())
	getNext, stopWatch := iter.Pull2(discovery.Watch(ctx, "db", client.AllInstances))
	defer stopWatch()
	expectInstanceCount := func(expected int) {
		t.Helper()
		if answer, err, _ := getNext(); err != nil || len(answer.Instances) != expected {
			t.Fatalf("Watch() yielded %+v, %v; expected %d instances", answer, err, expected)
		}
	}
	// The second server begins at a lower ledger index than the watch has seen.
	for range 2 {
		store := NewStore()
		view := attachFreshView(t, store, 0)
		started := make(chan func(), 1)
		time.AfterFunc(200*time.Millisecond, func() { started <- serveStore(store) })
		expectInstanceCount(2)
		store.Update(func() { view.applyEntry(buildSuspension(0)) })
		expectInstanceCount(1)
		(<-started)()
	}
	cancel()
	if _, err, _ := getNext(); !errors.Is(err, context.Canceled) {
		t.Errorf("Watch() after cancellation yielded %v, expected the context's error", err)
	}
}
