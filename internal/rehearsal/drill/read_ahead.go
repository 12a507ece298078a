package drill

import (
	"io"
	"slices"
	"time"
)

// readInterval lets messages accumulate, so that most writes wake no reader.
const readInterval = time.Millisecond

// readAhead drains a pipe while its consumer is busy, as with decoding a plan. A full pipe would stall every process.
type readAhead struct {
	chunks chan []byte
	unread []byte
}

// startReadAhead reads input until its first error, which Read reports as io.EOF.
func startReadAhead(input io.Reader) *readAhead {
	r := &readAhead{chunks: make(chan []byte, maxQueuedBatches)}
	go func() {
		defer close(r.chunks)
		for buffer := make([]byte, pipeBytes); ; {
			byteCount, err := input.Read(buffer)
			if err != nil {
				return
			}
			r.chunks <- slices.Clone(buffer[:byteCount])
			time.Sleep(readInterval)
		}
	}()
	return r
}

func (r *readAhead) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		var isOpen bool
		r.unread, isOpen = <-r.chunks
		if !isOpen {
			return 0, io.EOF
		}
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

func (r *readAhead) isEmpty() bool { return len(r.unread) == 0 && len(r.chunks) == 0 }
