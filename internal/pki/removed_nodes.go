package pki

import (
	"sync"

	"lumen/internal/region"
)

// removedNodes turns the removal of a node ID into the revocation of each certificate that names it.
// The serial numbers of a lost cluster are not known in advance, so they are noted at handshakes.
type removedNodes struct {
	mutex     sync.Mutex
	isRemoved func(region.NodeID) bool
	seen      map[SerialNumber]region.NodeID
}

// RevokeNodes revokes every certificate, also one first presented later, of the ledger nodes for
// which isRemoved is true.
func (c *Credentials) RevokeNodes(isRemoved func(region.NodeID) bool) {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	c.nodes.isRemoved = isRemoved
	for serialNumber, node := range c.nodes.seen {
		if isRemoved(node) {
			c.Revoke(serialNumber)
		}
	}
}

func (c *Credentials) notePeer(peer Peer) {
	node, isNode := peer.NodeID()
	if !isNode {
		return
	}
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	c.nodes.seen[peer.SerialNumber] = node
	if c.nodes.isRemoved != nil && c.nodes.isRemoved(node) {
		c.Revoke(peer.SerialNumber)
	}
}
