package drilltest

import (
	"context"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// ConnectAsAgent opens a connection to a ledger node with a machine's credentials. It is closed after Timeout.
func (c *Cluster) ConnectAsAgent(machine string, node region.NodeID) (connection *transport.FrameConnection) {
	c.t.Helper()
	credentials, err := pki.LoadCredentials(c.GetLayout().GetMachineDirectory(machine))
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	c.WaitUntil(func() bool {
		connection, err = transport.DialFrames(ctx, c.GetLayout().Cluster.Nodes[node-1].AgentEndpoint,
			transport.Config{Credentials: credentials, CheckPeer: pki.ExpectNode(node)})
		return err == nil && connection.Handshake(ctx) == nil
	})
	context.AfterFunc(ctx, connection.Close)
	return connection
}
