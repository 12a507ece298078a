package pki

import (
	"fmt"
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// Revocation withdraws the certificates of one identity whose issue index is below IssuedBefore. It
// needs no serial number, which nobody has for a stolen disk (journal/certificate-rotation.md).
type Revocation struct {
	Identity
	IssuedBefore region.LedgerIndex `json:"issued_before"`
	// A machine issuer chooses the issue index of what it signs, so IssuedBefore does not bind it. LockedAt is the ledger index
	// of the latest revocation of all of a machine's certificates. UnlockedThrough is the latest LockedAt that a recorded issue has followed.
	LockedAt        region.LedgerIndex `json:"locked_at,omitempty"`
	UnlockedThrough region.LedgerIndex `json:"unlocked_through,omitempty"`
}

// IsLocked reports whether the revocation covers every certificate from a machine issuer, whatever its issue index.
func (r Revocation) IsLocked() bool { return r.LockedAt > r.UnlockedThrough }

// mergeWith returns the latest of what r and other, which is for the same holder, say.
func (r Revocation) mergeWith(other Revocation) Revocation {
	r.IssuedBefore = max(r.IssuedBefore, other.IssuedBefore)
	r.LockedAt, r.UnlockedThrough = max(r.LockedAt, other.LockedAt), max(r.UnlockedThrough, other.UnlockedThrough)
	return r
}

// revocationTable is keyed by Identity.foldCase.
type revocationTable map[Identity]Revocation

func (t revocationTable) addRevocations(revocations []Revocation) (hasChanged bool) {
	for _, added := range revocations {
		key := added.foldCase()
		present, exists := t[key]
		if exists {
			added = present.mergeWith(added)
		}
		t[key], hasChanged = added, hasChanged || added != present
	}
	return hasChanged
}

// watcher is one registration of AfterRevocation.
type watcher struct {
	peer     Peer
	callback func()
}

// Revoke applies revocations for the life of the credentials. Their order does not matter.
func (c *Credentials) Revoke(revocations ...Revocation) {
	c.changeRules(func() { c.revocations.addRevocations(revocations) })
}

// ListRevocations returns the sum of the calls of Revoke, in no order.
func (c *Credentials) ListRevocations() []Revocation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.revocations))
}

// RevokeNodes revokes every certificate of the ledger nodes for which isRemoved is true. It replaces
// the previous call.
func (c *Credentials) RevokeNodes(isRemoved func(region.NodeID) bool) {
	c.changeRules(func() { c.isNodeRemoved = isRemoved })
}

// RevokeMachines is RevokeNodes for agents. isRemoved also gets IDs that the caller's plan lacks.
func (c *Credentials) RevokeMachines(isRemoved func(id region.MachineID, name string, issueIndex region.LedgerIndex) bool) {
	c.changeRules(func() { c.isMachineRemoved = isRemoved })
}

// changeRules calls change under the lock, then notifies the watchers of the peers that it has revoked.
func (c *Credentials) changeRules(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	for w := range c.watchers {
		c.notifyIfRevoked(w)
	}
}

func (c *Credentials) notifyIfRevoked(w *watcher) {
	if c.checkRules(w.peer) != nil {
		delete(c.watchers, w)
		go w.callback()
	}
}

func (c *Credentials) checkRules(peer Peer) error {
	node, isNode := peer.NodeID()
	machine, isMachine := peer.MachineID()
	switch revocation := c.revocations[peer.foldCase()]; {
	case peer.IssueIndex < revocation.IssuedBefore, peer.Issuer != nil && revocation.IsLocked():
		return fmt.Errorf("the certificate of %s is revoked", peer.Identity)
	case isNode && c.isNodeRemoved != nil && c.isNodeRemoved(node), isMachine && c.isMachineRemoved != nil && c.isMachineRemoved(machine, peer.Name, peer.IssueIndex):
		return fmt.Errorf("the certificate of %s is revoked by its removal", peer.Identity)
	case !slices.Contains(c.authorities, peer.Authority):
		return fmt.Errorf("the certificate of %s is revoked with its CA %q", peer.Identity, peer.Authority)
	case peer.Issuer != nil && c.checkRules(*peer.Issuer) != nil:
		return fmt.Errorf("the certificate of %s is revoked with %s", peer.Identity, peer.GetSigner())
	}
	return nil
}

// CheckRevocation returns an error if the certificate of peer is revoked.
func (c *Credentials) CheckRevocation(peer Peer) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkRules(peer)
}

// AfterRevocation calls callback in its own goroutine once the certificate of peer is revoked, which
// may already be so. stop removes the registration.
func (c *Credentials) AfterRevocation(peer Peer, callback func()) (stop func()) {
	w := &watcher{peer, callback}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchers[w] = struct{}{}
	c.notifyIfRevoked(w)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.watchers, w)
	}
}
