package agent

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
)

const witnessRestartDelay = 10 * time.Second

// witnessHost holds the endpoint of this machine's witness, which is the zero value if it has none.
type witnessHost struct {
	mutex    sync.Mutex
	endpoint netip.AddrPort
	restart  context.CancelFunc
}

func (p *process) loadWitnessEndpoint() (err error) {
	p.witness.restart = func() {}
	p.witness.endpoint, err = p.directory.ReadWitnessEndpoint(p.machine)
	if stored := p.witness.endpoint; stored.IsValid() {
		// After a change of the machine's address, an election may need the witness before a leader can send the new endpoint.
		p.witness.endpoint = netip.AddrPortFrom(p.directory.Config.Address, stored.Port())
	}
	if err == nil || errors.Is(err, diskformat.ErrVersion) {
		return err
	}
	p.Logger.Warn("witness endpoint damaged; waiting for the leader to send it", "error", err)
	return nil
}

func (p *process) registerWitnessHandler(mux *http.ServeMux) {
	mux.Handle("PUT /v1/witness", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(p.handlePutWitness)))
}

// handlePutWitness syncs the endpoint before it listens there, because a cold start may need the witness before there is a leader.
func (p *process) handlePutWitness(request *http.Request) (any, *client.Error) {
	var body struct {
		Endpoint netip.AddrPort `json:"endpoint"`
	}
	if failure := httpapi.DecodeBody(request, &body); failure != nil {
		return nil, failure
	}
	if address := p.directory.Config.Address; body.Endpoint.Addr() != address || body.Endpoint.Port() == 0 {
		return nil, httpapi.NewError(http.StatusBadRequest, "endpoint is %s, expected a port at %s", body.Endpoint, address)
	}
	p.witness.mutex.Lock()
	defer p.witness.mutex.Unlock()
	if body.Endpoint != p.witness.endpoint {
		if err := p.directory.WriteWitnessEndpoint(body.Endpoint); err != nil {
			return nil, httpapi.NewError(http.StatusInternalServerError, "%v", err)
		}
		p.witness.endpoint = body.Endpoint
		p.witness.restart()
	}
	return body, nil
}

// hostWitness runs this machine's witness, whenever it has one, until ctx ends.
func (p *process) hostWitness(ctx context.Context) error {
	for ctx.Err() == nil {
		endpointCtx, cancel := context.WithCancel(ctx)
		p.witness.mutex.Lock()
		endpoint := p.witness.endpoint
		p.witness.restart = cancel
		p.witness.mutex.Unlock()
		if endpoint.IsValid() {
			p.runWitness(endpointCtx, endpoint)
		}
		<-endpointCtx.Done()
		cancel()
	}
	return nil
}

// runWitness restarts a witness whose disk fails, so that it does not take discovery and supervision down with it.
func (p *process) runWitness(ctx context.Context, endpoint netip.AddrPort) {
	for ctx.Err() == nil {
		err := consensus.RunWitness(ctx, consensus.WitnessConfig{Logger: p.Logger, ListenConfig: consensus.ListenConfig{
			Directory: p.directory.GetWitnessDirectory(), Credentials: p.directory.Credentials, Endpoint: endpoint, Network: p.Network,
		}})
		if err != nil && ctx.Err() == nil {
			p.Logger.Error("witness stopped", "error", err, "restart_delay", witnessRestartDelay)
		}
		clock.Sleep(ctx, witnessRestartDelay)
	}
}
