package consensus

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// maxPendingReads bounds each queue of reads. The application asks for about ten a second.
const maxPendingReads = 1024

// heldRead has a majority, and waits until a round that began after its request has a wide quorum.
type heldRead struct {
	round   clock.Instant
	release func()
}

// RequestRead implements Log. A follower forwards the request to its leader.
func (c *Core) RequestRead(id ReadID) {
	if c.leadership == nil || c.admitRead() {
		c.raft.ReadIndex(binary.BigEndian.AppendUint64(c.encodeReadPrefix(), uint64(id)))
	}
}

// encodeReadPrefix keeps a delayed answer to an earlier process from confirming this one's read.
func (c *Core) encodeReadPrefix() []byte {
	return binary.BigEndian.AppendUint64(nil, c.delivery.processNonce)
}

// admitRead refuses reads before the term's first commit: the library would queue them without
// bound or, with one voter, answer them from a commit index that a power cut has lowered.
func (c *Core) admitRead() bool {
	if !c.isEstablishedLeader() || c.leadership.pendingReadCount >= maxPendingReads {
		return false
	}
	c.leadership.pendingReadCount++
	c.beginRound()
	return true
}

// handleReadState drops the read of a leader that was deposed before it had a wide quorum.
func (c *Core) handleReadState(state raft.ReadState) {
	if c.leadership != nil {
		c.holdRead(func() { c.confirmRead(state.RequestCtx, state.Index) })
	}
}

func (c *Core) confirmRead(readContext []byte, index uint64) {
	encodedID, isOwn := bytes.CutPrefix(readContext, c.encodeReadPrefix())
	if isOwn && len(c.delivery.reads) < maxPendingReads {
		read := confirmedRead{ReadID(binary.BigEndian.Uint64(encodedID)), region.LedgerIndex(index)}
		c.delivery.reads = append(c.delivery.reads, read)
	}
}

func (c *Core) holdRead(release func()) {
	c.leadership.heldReads = append(c.leadership.heldReads, heldRead{c.leadership.round, release})
}

func (c *Core) releaseReads() {
	leadership := c.leadership
	for len(leadership.heldReads) > 0 && leadership.heldReads[0].round <= leadership.wideRound {
		leadership.heldReads[0].release()
		leadership.heldReads = leadership.heldReads[1:]
		leadership.pendingReadCount--
	}
}
