package pki

import (
	"sync"

	"lumen/internal/region"
)

// removedHosts turns the removal of a node or machine into the revocation of each certificate that names it.
// Their serial numbers are not known in advance, so they are noted at handshakes.
type removedHosts struct {
	mutex     sync.Mutex
	isRemoved map[Role]func(id uint64) bool
	seen      map[SerialNumber]Identity
}

// RevokeNodes revokes every certificate, also one first presented later, of the ledger nodes for
// which isRemoved is true.
func (c *Credentials) RevokeNodes(isRemoved func(region.NodeID) bool) {
	c.revokeHosts(RoleLedger, func(id uint64) bool { return isRemoved(region.NodeID(id)) })
}

// RevokeMachines is RevokeNodes for agents. isRemoved also gets IDs that the caller's plan lacks.
func (c *Credentials) RevokeMachines(isRemoved func(region.MachineID) bool) {
	c.revokeHosts(RoleAgent, func(id uint64) bool { return isRemoved(region.MachineID(id)) })
}

func (c *Credentials) revokeHosts(role Role, isRemoved func(id uint64) bool) {
	c.hosts.mutex.Lock()
	defer c.hosts.mutex.Unlock()
	c.hosts.isRemoved[role] = isRemoved
	for serialNumber, identity := range c.hosts.seen {
		if identity.Role == role && isRemoved(identity.ID) {
			c.Revoke(serialNumber)
		}
	}
}

func (c *Credentials) notePeer(peer Peer) {
	c.hosts.mutex.Lock()
	defer c.hosts.mutex.Unlock()
	c.hosts.seen[peer.SerialNumber] = peer.Identity
	if isRemoved := c.hosts.isRemoved[peer.Role]; isRemoved != nil && isRemoved(peer.ID) {
		c.Revoke(peer.SerialNumber)
	}
}
