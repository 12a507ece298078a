package discovery

import (
	"net"

	"lumen.example/lumen.git/internal/agent/attribution"
)

// watchedRequest is a request that the watcher learns of, once a lookup has shown that its service is not ready.
type watchedRequest struct {
	client *attribution.Client
	// isRepeatable means that the client has chosen to wait, so each further lookup counts as a new request.
	isRepeatable bool
	isNoted      bool
}

func newClient(address, serverAddress net.Addr, isDNS bool) *attribution.Client {
	return &attribution.Client{Address: address, ServerAddress: serverAddress, MayBeForwarder: isDNS}
}

// watchQuery returns a resolver for one DNS query of client.
func (r resolver) watchQuery(client *attribution.Client) resolver {
	r.request = &watchedRequest{client: client}
	return r
}

func (r resolver) isWatched(result *lookupResult) bool {
	return result.IsUnready && r.watcher.IsWatching(result.plan, result.Service)
}

// noteLookup reports whether it may have blocked.
func (r resolver) noteLookup(result *lookupResult) bool {
	if r.request.isNoted && !r.request.isRepeatable || !r.isWatched(result) {
		return false
	}
	r.request.isNoted = r.watcher.NoteLookup(r.request.client, result.plan, result.Service)
	return r.request.isNoted
}
