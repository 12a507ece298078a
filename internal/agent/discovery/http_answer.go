package discovery

import (
	"fmt"
	"io"
	"net/netip"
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
)

// answerFormat encodes an answer in pieces, so that a large one can be streamed.
type answerFormat struct {
	appendPrefix   func(body []byte, result *lookupResult) []byte
	appendInstance func(body []byte, result *lookupResult, id region.InstanceID) []byte
	suffix         string
}

var (
	lookupFormat = answerFormat{appendAnswerPrefix, appendInstance, "]}\n"}
	// prometheusFormat is that of Prometheus' http_sd_configs.
	prometheusFormat = answerFormat{func(body []byte, _ *lookupResult) []byte { return append(body, '[') }, appendTargetGroup, "]\n"}
)

func (f answerFormat) appendElement(body []byte, result *lookupResult, id region.InstanceID, isFirst bool) []byte {
	if !isFirst {
		body = append(body, ',')
	}
	return f.appendInstance(body, result, id)
}

func appendTargetGroup(body []byte, result *lookupResult, id region.InstanceID) []byte {
	placement := result.GetPlacement(result.plan, id)
	machine := &result.plan.Machines[placement.Machine]
	target := machine.Address.String()
	if placement.Port != 0 {
		target = netip.AddrPortFrom(machine.Address, placement.Port).String()
	} else if machine.Address.Is6() {
		target = "[" + target + "]"
	}
	return fmt.Appendf(body, `{"targets":[%q],"labels":{"__meta_lumen_service":%q,"__meta_lumen_index":"%d","__meta_lumen_machine":%q}}`,
		target, result.plan.Services[result.Service].Name, result.plan.GetInstanceIndex(result.Service, id), machine.Name)
}

// appendAnswerPrefix encodes without reflection or allocation. Nothing needs escaping: the manifest
// admits only DNS names, and addresses without a zone.
func appendAnswerPrefix(body []byte, result *lookupResult) []byte {
	body = append(append(body, `{"service":"`...), result.plan.Services[result.Service].Name...)
	body = strconv.AppendUint(append(body, `","ledger_index":`...), uint64(result.LedgerIndex), 10)
	body = strconv.AppendInt(append(body, `,"age_ms":`...), result.Age.Milliseconds(), 10)
	body = strconv.AppendInt(append(body, `,"ready_count":`...), int64(result.ReadyCount), 10)
	return append(body, `,"instances":[`...)
}

func appendInstance(body []byte, result *lookupResult, id region.InstanceID) []byte {
	placement := result.GetPlacement(result.plan, id)
	machine := &result.plan.Machines[placement.Machine]
	body = strconv.AppendUint(append(body, `{"index":`...), uint64(result.plan.GetInstanceIndex(result.Service, id)), 10)
	body = append(append(body, `,"machine":"`...), machine.Name...)
	body = machine.Address.AppendTo(append(body, `","address":"`...))
	body = strconv.AppendUint(append(body, `","port":`...), uint64(placement.Port), 10)
	return append(body, '}')
}

func appendAnswerJSON(body []byte, result *lookupResult, format answerFormat) []byte {
	body = format.appendPrefix(body, result)
	for i, id := range result.Instances {
		body = format.appendElement(body, result, id, i == 0)
	}
	return append(body, format.suffix...)
}

// answerStream encodes a large answer as its client reads it. It holds one bit for each instance of the service.
type answerStream struct {
	result    lookupResult
	format    answerFormat
	remaining subsetIterator
	pending   []byte // encoded and not yet read

	release    func()
	stallTimer *time.Timer
}

// newAnswerStream also returns the stream's length. It calls release once: at Close, or when the client stalls.
func newAnswerStream(result lookupResult, format answerFormat, release func()) (_ *answerStream, length int) {
	s := &answerStream{result: result, format: format, remaining: *result.streamed, pending: format.appendPrefix(nil, &result), release: sync.OnceFunc(release)}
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
	body = s.format.appendElement(body, &s.result, iterator.takeInstance(), isFirst)
	if iterator.isDone() {
		body = append(body, s.format.suffix...)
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
