package emulation

import "lumen/internal/clock"

// Queue is clock.Queue.
type Queue[T any] = clock.Queue[T]
