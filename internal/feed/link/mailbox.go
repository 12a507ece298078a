// Package link carries protocol messages over TLS connections.
package link

import "context"

// mailbox is a queue that holds only the newest message, which replaces all earlier ones. A blocked
// stream therefore neither blocks its producer nor grows. It has one producer at a time.
type mailbox[T any] chan T

func newMailbox[T any]() mailbox[T] { return make(mailbox[T], 1) }

// put replaces the waiting message, if any, by the result of merge.
func (m mailbox[T]) put(message T, merge func(older, newer T) T) {
	select {
	case older := <-m:
		message = merge(older, message)
	default:
	}
	m <- message
}

// forward passes messages to send until it fails or ctx ends.
func (m mailbox[T]) forward(ctx context.Context, send func(T) error) error {
	for {
		select {
		case message := <-m:
			if err := send(message); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
