package recording

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lumen.example/lumen.git/client"
)

const (
	indexTimeout = 10 * time.Second
	// downloadTimeout lets the largest segment pass a link of 1 Mbit/s.
	downloadTimeout = 6 * time.Minute
)

// Collection is the segments of several nodes.
type Collection struct {
	Segments []Segment
	// Newest is the answer of the node that has applied the most. It is zero for files.
	Newest client.RecordingIndex
	// Problems has an error for each node that did not answer.
	Problems []error
	// HasLeader means that no other node has later entries.
	HasLeader bool
	// LeaderTimes has, for files, by recovery, the last ledger time at which one of the nodes knew of a leader.
	LeaderTimes map[uint64]time.Duration
}

// CollectFromCluster lists the segments of every ledger node that answers. Each is downloaded when it is first loaded.
func CollectFromCluster(ctx context.Context, operator *client.Operator) (*Collection, error) {
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	collection := &Collection{HasLeader: status.Leader != ""}
	for _, node := range status.Nodes {
		if err := collection.addNode(ctx, operator, node); err != nil {
			collection.Problems = append(collection.Problems, fmt.Errorf("ledger node %s: %w", node.Name, err))
		}
	}
	if len(collection.Problems) == len(status.Nodes) {
		return nil, fmt.Errorf("no ledger node answers; pass copies of their data directories instead\n%w", errors.Join(collection.Problems...))
	}
	return collection, nil
}

func (c *Collection) addNode(ctx context.Context, operator *client.Operator, node client.NodeStatus) error {
	if node.Role == client.RoleUnreachable {
		return errors.New(node.Problem)
	}
	download := func(path string, timeout time.Duration) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return operator.ReadFromNode(ctx, node.Name, path)
	}
	var index client.RecordingIndex
	if body, err := download("/v1/recording", indexTimeout); err != nil {
		return err
	} else if err := json.Unmarshal(body, &index); err != nil {
		return err
	}
	if index.LedgerIndex > c.Newest.LedgerIndex {
		c.Newest = index
	}
	for _, segment := range index.Segments {
		load := sync.OnceValues(func() ([]byte, error) { return download("/v1/recording/"+segment.Name, downloadTimeout) })
		c.Segments = append(c.Segments, Segment{segment, segment.Name + " of " + node.Name, load})
	}
	return nil
}

// CollectFromDirectories lists the segments in the data directories of ledger nodes, or in their recording directories.
func CollectFromDirectories(directories []string) (*Collection, error) {
	collection := &Collection{LeaderTimes: map[uint64]time.Duration{}}
	for _, directory := range directories {
		if _, err := os.Stat(filepath.Join(directory, DirectoryName)); err == nil {
			directory = filepath.Join(directory, DirectoryName)
		}
		segments, err := ListSegments(directory)
		if err != nil {
			return nil, err
		} else if len(segments) == 0 {
			return nil, fmt.Errorf("%s holds no recording; expected the data directory of a ledger node that has run", directory)
		}
		saved := ReadSavedTime(directory)
		recovery := uint64(saved.RecoveryIndex)
		collection.LeaderTimes[recovery] = max(collection.LeaderTimes[recovery], saved.LedgerTime-saved.LeaderlessDuration)
		for _, segment := range segments {
			path := filepath.Join(directory, segment.Name)
			collection.Segments = append(collection.Segments, Segment{segment, path, sync.OnceValues(func() ([]byte, error) { return os.ReadFile(path) })})
		}
	}
	return collection, nil
}
