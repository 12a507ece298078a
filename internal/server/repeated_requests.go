package server

import (
	"context"
	"net/http"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// findReceipt returns the answer to a request whose request_id the ledger has applied. Both results are nil if it has not.
func (p *process) findReceipt(attribution ledger.Attribution) (receipt *client.Receipt, failure *client.Error) {
	p.withReplica(func(_ clock.Instant, replica *Replica) {
		switch event, isApplied, err := replica.Coordinator().State().FindRequest(attribution); {
		case err != nil:
			failure = httpapi.NewError(http.StatusConflict, "%v", err)
		case isApplied:
			receipt = &client.Receipt{LedgerIndex: uint64(event.Index)}
		}
	})
	return receipt, failure
}

// commitRequest is commitCommand for a command with an event. It succeeds only if the ledger has applied this very request.
func (p *process) commitRequest(ctx context.Context, attribution ledger.Attribution, queue func(*coordinator.Coordinator)) (*client.Receipt, *client.Error) {
	if _, failure := p.commitCommand(ctx, queue); failure != nil {
		return nil, failure
	}
	if receipt, failure := p.findReceipt(attribution); receipt != nil || failure != nil {
		return receipt, failure
	}
	// If the ledger refused the command, the repeated request gets the cause.
	return nil, httpapi.NewError(http.StatusServiceUnavailable, "the leader or the ledger changed; repeat the request")
}
