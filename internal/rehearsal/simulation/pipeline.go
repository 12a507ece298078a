package simulation

import "sync"

// Chunk sizes, in events and in entries. The observer is drained in every simulated second.
const observerChunkSize, followerChunkSize = 256, 4096

// pipeline passes items to consume in order. Full chunks run on another goroutine, one at a time, so
// consume may touch only state that the producer leaves alone until drain returns.
type pipeline[T any] struct {
	chunkSize          int
	consume            func(*T)
	filling, consuming []T
	consumer           sync.WaitGroup
}

func (p *pipeline[T]) push(item T) {
	p.filling = append(p.filling, item)
	if len(p.filling) == p.chunkSize {
		p.consumer.Wait()
		chunk := p.filling
		p.filling, p.consuming = p.consuming[:0], chunk
		p.consumer.Go(func() { p.consumeChunk(chunk) })
	}
}

// drain returns once every item has been consumed.
func (p *pipeline[T]) drain() {
	p.consumer.Wait()
	p.consumeChunk(p.filling)
	p.filling = p.filling[:0]
}

func (p *pipeline[T]) consumeChunk(chunk []T) {
	for index := range chunk {
		p.consume(&chunk[index])
	}
}
