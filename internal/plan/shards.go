package plan

import (
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
)

const (
	// maxShardCount does not follow the cores, so that sums of floats are the same on every host.
	maxShardCount = 8
	// minShardSize is the number of instances that repays a worker's own tables.
	minShardSize = 50_000
)

// SplitServices divides all service IDs into ascending shards with similar numbers of instances, one for each worker of a pass.
func (p *Plan) SplitServices() (shards [][]region.ServiceID) {
	ids, shardSize := listIDs[region.ServiceID](len(p.Services)), computeShardSize(len(p.Instances))
	first, instanceCount := 0, 0
	for id := range ids {
		instanceCount += len(p.Services[id].Instances)
		if instanceCount >= (len(shards)+1)*shardSize {
			shards, first = append(shards, ids[first:id+1]), id+1
		}
	}
	return append(shards, ids[first:])
}

// runOnShards calls visit in parallel, with ranges that together cover the rows.
func runOnShards(rowCount int, visit func(first, end int)) {
	var tasks []func()
	for first, shardSize := 0, computeShardSize(rowCount); first < rowCount; first += shardSize {
		tasks = append(tasks, func() { visit(first, min(first+shardSize, rowCount)) })
	}
	parallel.Run(tasks...)
}

func computeShardSize(instanceCount int) int { return max(minShardSize, instanceCount/maxShardCount+1) }
