package column

import "runtime"

// Prefetch loads the given rows into the CPU's caches. The loads of this short loop overlap, whereas
// a loop with more work per row would wait for each cache miss in turn (journal/write-path.md).
func Prefetch[Row any, Index Integer](rows []Row, indexes []Index) {
	var row Row
	for _, index := range indexes {
		row = rows[index]
		runtime.KeepAlive(&row)
	}
}
