// Package parallel spreads a pass over millions of rows across cores, and keeps the order of its results.
package parallel

import "github.com/sourcegraph/conc/iter"

// Map calls convert for each part, with as many goroutines as parts, so the parts must be few. A panic is raised again on
// the caller's goroutine, where a request handler recovers from it; elsewhere it would end the process.
func Map[Result, Part any](parts []Part, convert func(Part) Result) []Result {
	return iter.Mapper[Part, Result]{MaxGoroutines: len(parts)}.Map(parts, func(part *Part) Result { return convert(*part) })
}

// Run is Map for tasks without a result.
func Run(tasks ...func()) {
	iter.Iterator[func()]{MaxGoroutines: len(tasks)}.ForEach(tasks, func(task *func()) { (*task)() })
}
