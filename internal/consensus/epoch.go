package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// Only lumen recover issues the certificate of a node of a later epoch, so a stream from one proves that this
// cluster has been replaced. The word of an agent would not: one machine could then stop the ledger.

// formerNodeTimeout bounds a call to a node of an earlier epoch.
const formerNodeTimeout = 3 * time.Second

// ErrSuperseded ends Node.Run once a node of a later epoch has called.
var ErrSuperseded = errors.New("lumen recover has replaced this node's cluster")

// checkPeerEpoch ends Run if peer is of a later epoch.
func (n *Node) checkPeerEpoch(peer region.NodeID) error {
	if own, _ := n.config.Credentials.Identity().NodeID(); peer.Epoch() <= own.Epoch() {
		return nil
	}
	err := fmt.Errorf("%w: node %d is of epoch %d", ErrSuperseded, peer, peer.Epoch())
	trySend(n.supersession, err)
	return err
}

func (n *Node) awaitSupersession(ctx context.Context) error {
	select {
	case err := <-n.supersession:
		return err
	case <-ctx.Done():
		return nil
	}
}

// CallFormerNode makes a node of an earlier epoch stop, if it is reachable.
func (n *Node) CallFormerNode(ctx context.Context, former Member) error {
	ctx, cancel := context.WithTimeout(ctx, formerNodeTimeout)
	defer cancel()
	link := transport.Config{Credentials: n.config.Credentials, CheckPeer: pki.ExpectNode(former.ID), Network: n.config.Network}
	connection, err := transport.NewGRPCClient(former.Endpoint, link)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := lumenpb.NewRaftServiceClient(connection).Deliver(ctx)
	if err == nil {
		_, _ = stream.CloseAndRecv() // the node ends the stream with an error, or exits first
	}
	return err
}
