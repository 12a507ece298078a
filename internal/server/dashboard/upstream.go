package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// statusLifetime lets the requests of one page load share one round of calls to the nodes.
	statusLifetime = 500 * time.Millisecond
	// routeLifetime is above the interval at which a page asks for the status, so other requests add no round.
	routeLifetime = 3 * time.Second
)

// Cluster is the part of client.Operator that a Proxy uses. Each call has its own timeout.
type Cluster interface {
	GetStatus(ctx context.Context) (*client.Status, error)
	ReadFromNewestNode(ctx context.Context, status *client.Status, path string) ([]byte, error)
}

// upstream reads from the leader, or else from the node with the newest data. It is safe for concurrent use.
type upstream struct {
	cluster Cluster
	reads   singleflight.Group

	mutex      sync.Mutex
	status     *client.Status
	statusTime clock.Instant
}

// read shares one answer among the concurrent requests for path.
func (u *upstream) read(path string) ([]byte, error) {
	body, err, _ := u.reads.Do(path, func() (any, error) {
		startTime := clock.Now()
		if path == "/v1/status" {
			status, err := u.getStatus(startTime.Add(-statusLifetime))
			if err != nil {
				return []byte(nil), err
			}
			return json.Marshal(status)
		}
		body, err := u.readFromNode(path, startTime.Add(-routeLifetime))
		if _, isResponse := errors.AsType[*client.Error](err); err != nil && !isResponse {
			return u.readFromNode(path, clock.Now())
		}
		return body, err
	})
	return body.([]byte), err
}

// getStatus returns a status that arrived after oldestTime.
func (u *upstream) getStatus(oldestTime clock.Instant) (*client.Status, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.status == nil || u.statusTime < oldestTime {
		status, err := u.cluster.GetStatus(context.Background())
		if err != nil {
			return nil, err
		}
		u.status, u.statusTime = status, clock.Now()
	}
	return u.status, nil
}

func (u *upstream) readFromNode(path string, oldestStatusTime clock.Instant) ([]byte, error) {
	status, err := u.getStatus(oldestStatusTime)
	if err != nil {
		return nil, err
	}
	return u.cluster.ReadFromNewestNode(context.Background(), status, path)
}
