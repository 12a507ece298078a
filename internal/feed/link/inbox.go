package link

import (
	"runtime"
	"slices"
	"sync"

	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
	"lumen.example/lumen.git/internal/feed/protocol"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/network/transport"
	"lumen.example/lumen.git/internal/plan"
)

// maxSerialRequests is the size of a relay group.
const maxSerialRequests = 128

// peer is the server's end of one connection.
type peer struct {
	machine region.MachineID
	send    func(*protocol.Update)
	refuse  func(error) // ends the connection without blocking

	// Only Server.HandleRequests uses these.
	subscriber *feed.Subscriber // nil between streams
	isRefused  bool

	arrivalNumber int // 1 plus its position in inbox.arrivals, or 0; under the inbox's mutex
}

// arrival is what one connection has received since the event loop last looked.
type arrival struct {
	peer       *peer
	endsStream bool            // ahead of request, which then begins the next stream
	request    transport.Frame // the newest, if any
	needsReply bool            // request, or one that it replaced, asked for a reply

	// These are the result of decodeRequests.
	decoded *protocol.Request
	err     error
}

// decodeRequests uses all cores for more requests than a relay gets: decoding is over half of their cost to the event loop.
func decodeRequests(arrivals []arrival, compiled *plan.Plan) {
	decodePart := func(part []arrival) (none struct{}) {
		for i := range part {
			part[i].decodeRequest(compiled)
		}
		return none
	}
	if len(arrivals) <= maxSerialRequests {
		decodePart(arrivals)
		return
	}
	parallel.Map(slices.Collect(slices.Chunk(arrivals, len(arrivals)/runtime.GOMAXPROCS(0)+1)), decodePart)
}

func (a *arrival) decodeRequest(compiled *plan.Plan) {
	if a.request == (transport.Frame{}) {
		return
	}
	defer a.request.Release()
	var message lumenpb.FeedRequest
	a.err = a.request.Decode(&message)
	if a.err == nil {
		message.NeedsReply = a.needsReply
		a.decoded, a.err = protocol.DecodeRequest(&message, compiled)
	}
}

// inbox holds one undecoded request per connection. A request replaces all earlier ones, so the event
// loop's work in one turn is bounded by the number of connections, however late it is (journal/overload.md).
type inbox struct {
	mutex    sync.Mutex
	arrivals []arrival
}

func (i *inbox) add(newer arrival) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if newer.peer.arrivalNumber == 0 {
		i.arrivals = append(i.arrivals, newer)
		newer.peer.arrivalNumber = len(i.arrivals)
		return
	}
	older := &i.arrivals[newer.peer.arrivalNumber-1]
	if !newer.endsStream {
		newer.endsStream, newer.needsReply = older.endsStream, newer.needsReply || older.needsReply
	}
	older.request.Release()
	*older = newer
}

// takeArrivals empties the inbox, which then reuses spare.
func (i *inbox) takeArrivals(spare []arrival) []arrival {
	clear(spare)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.arrivals
	for _, arrived := range taken {
		arrived.peer.arrivalNumber = 0
	}
	i.arrivals = spare[:0]
	return taken
}
