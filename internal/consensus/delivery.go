package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
)

// delivery is the application's cursor. Events are derived from the log when they are taken, so a
// slow application needs no queue.
type delivery struct {
	index        region.LedgerIndex
	restored     *Restored
	term         region.Term
	leader       region.NodeID
	reads        []confirmedRead
	processNonce uint64
	// unsavedBytes counts the data delivered since the application last saved or restored a snapshot.
	unsavedBytes int
}

type confirmedRead struct {
	id    ReadID
	index region.LedgerIndex
}

// NextEvent returns the application's next event, or nil if there is none. Leader changes that occur
// between two calls are merged into the last one. The Data of an event must not be modified.
func (c *Core) NextEvent() Event {
	d := &c.delivery
	if restored := d.restored; restored != nil {
		d.restored, d.index, d.unsavedBytes = nil, restored.Index, 0
		return *restored
	}
	leader := region.NodeID(c.raftStatus.Lead)
	if c.leadership != nil && d.index < c.leadership.firstIndex {
		leader = 0
	}
	switch {
	case c.failure != nil:
		return nil
	case d.term != c.getTerm() || d.leader != leader:
		d.term, d.leader = c.getTerm(), leader
		contact := c.lastContact
		if contact.term == d.term {
			contact = c.priorContact
		}
		return LeaderChanged{Term: d.term, Leader: leader, ContactTerm: contact.term, ContactTime: contact.time}
	case len(d.reads) > 0 && d.reads[0].index <= d.index:
		event := ReadConfirmed{ID: d.reads[0].id}
		d.reads = d.reads[1:]
		return event
	case d.index < c.log.appliedIndex:
		d.index++
		event := convertEntry(mustSucceed(c.log.Entries(uint64(d.index), uint64(d.index)+1, 0))[0])
		d.unsavedBytes += len(event.Data)
		return event
	}
	return nil
}

func convertEntry(entry *raftpb.Entry) Committed {
	event := Committed{Index: region.LedgerIndex(entry.GetIndex()), Term: region.Term(entry.GetTerm())}
	if entry.GetType() == raftpb.EntryNormal {
		event.Data = entry.GetData()
	}
	return event
}
