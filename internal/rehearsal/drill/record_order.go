package drill

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
)

// eventSequence is the events of one ledger node or machine, through all its processes.
type eventSequence struct {
	records []*processRecord // none is empty; the first has the next event
	next    int
}

// reportKey names a report, or with sequence 0 a registration and its inventory.
type reportKey struct {
	nonce    region.Nonce
	sequence region.Sequence
}

func getReportKey(event *history.Event) (_ reportKey, isSend bool) {
	return reportKey{event.Nonce, event.Sequence}, event.Kind == history.RegistrationSent || event.Kind == history.ReportSent
}

// causalOrder merges records without comparing the clocks of two hosts. A report precedes the entry that
// applies it, and an entry precedes each event that cites its index. A clock's offset starts too low, and
// rises whenever one of its events would precede a cause. See journal/multi-host-drill.md.
type causalOrder struct {
	offsets map[region.BootID]time.Duration

	now                     clock.Instant
	runnable                clock.Queue[*eventSequence]
	unsentCounts            map[reportKey]int
	awaitingReport          map[reportKey][]*eventSequence
	awaitingEntry           clock.Queue[*eventSequence] // its deadlines are ledger indexes
	appliedIndex, lastIndex region.LedgerIndex
}

// visitInCausalOrder calls visit for each event, with a time on a common clock that starts at 0.
func visitInCausalOrder(records []*processRecord, visit func(*processRecord, history.Event)) error {
	offsets := map[region.BootID]time.Duration{}
	for _, record := range records {
		offset := -time.Duration(record.events[0].Time)
		if earlier, isKnown := offsets[record.BootID]; !isKnown || offset > earlier {
			offsets[record.BootID] = offset
		}
	}
	// The first pass only aligns the clocks, so that the second dates a host's earliest events too.
	if err := (&causalOrder{offsets: offsets}).visitEvents(records, func(*processRecord, history.Event) {}); err != nil {
		return err
	}
	return (&causalOrder{offsets: offsets}).visitEvents(records, visit)
}

func (o *causalOrder) visitEvents(records []*processRecord, visit func(*processRecord, history.Event)) error {
	sequences := o.buildSequences(records)
	for o.runnable.GetDeadline() != clock.Never {
		current := o.runnable.Pop()
		record := current.records[0]
		event := record.events[current.next]
		if o.awaitCause(current, &event) {
			continue
		}
		if due := event.Time.Add(o.offsets[record.BootID]); due > max(o.now, o.runnable.GetDeadline()) { // its offset has risen
			o.queueSequence(current)
			continue
		}
		o.convertTimes(record.BootID, &event)
		visit(record, event)
		o.wakeEffects(&event)
		current.next++
		if current.next == len(record.events) {
			current.records, current.next = current.records[1:], 0
		}
		o.queueSequence(current)
	}
	for _, stuck := range sequences {
		if len(stuck.records) > 0 {
			return fmt.Errorf("%s: event %d waits for a cause that the other records place after it", stuck.records[0].path, stuck.next+1)
		}
	}
	return nil
}

func (o *causalOrder) buildSequences(records []*processRecord) (sequences []*eventSequence) {
	o.unsentCounts, o.awaitingReport = map[reportKey]int{}, map[reportKey][]*eventSequence{}
	for index, record := range records {
		if index == 0 || record.compareOwner(records[index-1]) != 0 {
			sequences = append(sequences, &eventSequence{})
		}
		last := sequences[len(sequences)-1]
		last.records = append(last.records, record)
		for i := range record.events {
			if key, isSend := getReportKey(&record.events[i]); isSend {
				o.unsentCounts[key]++
			} else if record.events[i].Kind == history.EntryApplied {
				o.lastIndex = max(o.lastIndex, record.events[i].LedgerIndex)
			}
		}
	}
	for _, added := range sequences {
		o.queueSequence(added)
	}
	return sequences
}

func (o *causalOrder) queueSequence(sequence *eventSequence) {
	if len(sequence.records) > 0 {
		o.runnable.Push(sequence.records[0].events[sequence.next].Time.Add(o.offsets[sequence.records[0].BootID]), sequence)
	}
}

// awaitCause reports whether the sequence's next event must wait for an event of another.
func (o *causalOrder) awaitCause(sequence *eventSequence, event *history.Event) bool {
	key, _ := getReportKey(event)
	switch citedIndex := min(getCitedIndex(event), o.lastIndex); {
	case event.Kind == history.ReportApplied && o.unsentCounts[key] > 0:
		o.awaitingReport[key] = append(o.awaitingReport[key], sequence)
	case sequence.records[0].Node == 0 && citedIndex > o.appliedIndex:
		o.awaitingEntry.Push(clock.Instant(citedIndex), sequence)
	default:
		return false
	}
	return true
}

func getCitedIndex(event *history.Event) region.LedgerIndex {
	if event.Lookup != nil {
		return event.Lookup.LedgerIndex
	}
	return event.LedgerIndex
}

func (o *causalOrder) convertTimes(bootID region.BootID, event *history.Event) {
	offset := max(o.offsets[bootID], o.now.Sub(event.Time))
	event.Time = event.Time.Add(offset)
	o.now, o.offsets[bootID] = event.Time, offset
	if event.Lookup != nil {
		event.Lookup = new(*event.Lookup)
		event.Lookup.SendTime = event.Lookup.SendTime.Add(offset)
	}
}

func (o *causalOrder) wakeEffects(event *history.Event) {
	if key, isSend := getReportKey(event); isSend {
		o.unsentCounts[key]--
		for _, waiting := range o.awaitingReport[key] {
			o.queueSequence(waiting)
		}
		delete(o.awaitingReport, key)
	} else if event.Kind == history.EntryApplied {
		o.appliedIndex = max(o.appliedIndex, event.LedgerIndex)
		for o.awaitingEntry.GetDeadline() <= min(clock.Instant(o.appliedIndex), clock.Never-1) {
			o.queueSequence(o.awaitingEntry.Pop())
		}
	}
}
