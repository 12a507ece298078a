package discovery

import (
	"io"
	"strconv"
	"sync"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// maxBufferedInstances is the largest answer that is encoded in memory, in about 16 KiB. A larger one is streamed.
	maxBufferedInstances = 256
	// maxActiveStreams bounds the cores that large answers take from heartbeats and other lookups. The
	// others queue before their lookup, so that each is sent while it is fresh.
	maxActiveStreams = 2
	// maxQueuedStreams and maxWaitingLookups leave a quarter of maxHTTPConnections to lookups that need no wait.
	maxQueuedStreams = 2048
	// streamStallDelay is how long a client may read nothing before its stream stops counting as active.
	streamStallDelay = 10 * time.Millisecond
	// streamSocketBytes bounds the kernel's buffer for a client that does not read.
	streamSocketBytes = 128 << 10

	answerSuffix = "]}\n"
)

// appendAnswerPrefix encodes without reflection or allocation. Nothing needs escaping: the manifest
// admits only DNS names, and addresses without a zone.
func appendAnswerPrefix(body []byte, result *lookupResult) []byte {
	body = append(append(body, `{"service":"`...), result.plan.Services[result.Service].Name...)
	body = strconv.AppendUint(append(body, `","ledger_index":`...), uint64(result.LedgerIndex), 10)
	body = strconv.AppendInt(append(body, `,"age_ms":`...), result.Age.Milliseconds(), 10)
	body = strconv.AppendInt(append(body, `,"ready_count":`...), int64(result.ReadyCount), 10)
	return append(body, `,"instances":[`...)
}

func appendInstance(body []byte, result *lookupResult, id region.InstanceID, isFirst bool) []byte {
	if !isFirst {
		body = append(body, ',')
	}
	placement := result.GetPlacement(result.plan, id)
	machine := &result.plan.Machines[placement.Machine]
	body = strconv.AppendUint(append(body, `{"index":`...), uint64(result.plan.GetInstanceIndex(result.Service, id)), 10)
	body = append(append(body, `,"machine":"`...), machine.Name...)
	body = machine.Address.AppendTo(append(body, `","address":"`...))
	body = strconv.AppendUint(append(body, `","port":`...), uint64(placement.Port), 10)
	return append(body, '}')
}

func appendAnswerJSON(body []byte, result *lookupResult) []byte {
	body = appendAnswerPrefix(body, result)
	for i, id := range result.Instances {
		body = appendInstance(body, result, id, i == 0)
	}
	return append(body, answerSuffix...)
}

// answerStream encodes a large answer as its client reads it. It holds one bit for each instance of the service.
type answerStream struct {
	result    lookupResult
	remaining subsetIterator
	pending   []byte // encoded and not yet read

	release    func()
	stallTimer *time.Timer
}

// newAnswerStream also returns the stream's length. It calls release once: at Close, or when the client stalls.
func newAnswerStream(result lookupResult, release func()) (_ *answerStream, length int) {
	s := &answerStream{result: result, remaining: *result.streamed, pending: appendAnswerPrefix(nil, &result), release: sync.OnceFunc(release)}
	length = len(s.pending)
	var scratch []byte
	for counter := s.remaining; !counter.isDone(); {
		scratch = s.appendNextInstance(scratch[:0], &counter)
		length += len(scratch)
	}
	s.stallTimer = time.AfterFunc(streamStallDelay, s.release)
	return s, length
}

func (s *answerStream) appendNextInstance(body []byte, iterator *subsetIterator) []byte {
	isFirst := iterator.position == 0
	body = appendInstance(body, &s.result, iterator.takeInstance(), isFirst)
	if iterator.isDone() {
		body = append(body, answerSuffix...)
	}
	return body
}

func (s *answerStream) Read(buffer []byte) (int, error) {
	s.stallTimer.Reset(streamStallDelay)
	for len(s.pending) < len(buffer) && !s.remaining.isDone() {
		s.pending = s.appendNextInstance(s.pending, &s.remaining)
	}
	if len(s.pending) == 0 {
		return 0, io.EOF
	}
	length := copy(buffer, s.pending)
	s.pending = append(s.pending[:0], s.pending[length:]...)
	return length, nil
}

func (s *answerStream) Close() error {
	s.stallTimer.Stop()
	s.release()
	return nil
}
