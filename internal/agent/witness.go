package agent

import (
	"context"
	"time"

	"lumen/internal/consensus"
)

const witnessRestartDelay = 10 * time.Second

// hostWitness runs this machine's witness, if it has one, until ctx ends. A witness whose disk fails
// is restarted, and does not take discovery and supervision down with it.
func (p *process) hostWitness(ctx context.Context) error {
	witness, isWitness := p.directory.Config.FindWitness(p.machine)
	for isWitness && ctx.Err() == nil {
		err := consensus.RunWitness(ctx, consensus.WitnessConfig{Logger: p.Logger, ListenConfig: consensus.ListenConfig{
			Directory: p.directory.GetWitnessDirectory(), Credentials: p.directory.Credentials, Endpoint: witness.Endpoint, Network: p.Network,
		}})
		if err != nil {
			p.Logger.Error("witness stopped", "error", err, "restart_delay", witnessRestartDelay)
		}
		select {
		case <-ctx.Done():
		case <-time.After(witnessRestartDelay):
		}
	}
	return nil
}
