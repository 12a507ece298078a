// Package parallel spreads a pass over millions of rows across cores, and keeps the order of its results.
package parallel

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
)

// Map calls convert for each part on a goroutine of its own, so the parts must be few. A panic is raised again on
// the caller's goroutine, where a request handler recovers from it; elsewhere it would end the process.
func Map[Result, Part any](parts []Part, convert func(Part) Result) []Result {
	results, panics := make([]Result, len(parts)), make([]string, len(parts))
	var workers sync.WaitGroup
	for index, part := range parts {
		workers.Go(func() {
			defer func() {
				if failure := recover(); failure != nil {
					panics[index] = fmt.Sprintf("%v\n%s", failure, debug.Stack())
				}
			}()
			results[index] = convert(part)
		})
	}
	workers.Wait()
	if first := cmp.Or(panics...); first != "" {
		panic(first)
	}
	return results
}

// Run is Map for tasks without a result.
func Run(tasks ...func()) {
	Map(tasks, func(task func()) struct{} {
		task()
		return struct{}{}
	})
}
