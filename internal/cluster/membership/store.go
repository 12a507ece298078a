// Package membership tells agents who the ledger nodes are, and which certificates to trust. The leader
// calls the agents, whose addresses never change, so it also reaches one that knows no present node.
package membership

import (
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/network/pki"
)

const resourcePath = "/v1/membership"

// GetEpoch returns the epoch of the cluster that committed membership.
func GetEpoch(membership client.Membership) region.Epoch {
	return region.NodeID(membership.HighestNodeID).Epoch()
}

// Store is an agent's durable copy of the membership. It only advances, and it revokes the removed
// nodes in the directory's credentials. It is safe for concurrent use.
type Store struct {
	directory *datadir.Directory
	logger    *slog.Logger

	writeMutex sync.Mutex // held across a sync, which must not block Get
	mutex      sync.Mutex
	current    client.Membership
	changed    chan struct{}
}

// OpenStore reads the directory's membership. If both its files are damaged the store is empty until a leader
// calls: the nodes of cluster.json may have been locked out.
func OpenStore(directory *datadir.Directory, logger *slog.Logger) *Store {
	stored, err := directory.ReadMembership()
	if err != nil {
		logger.Warn("membership damaged; waiting for the leader to announce it", "error", err)
	} else if directory.DiffersFromCopy(datadir.MembersFile) {
		if err := directory.WriteMembership(stored); err != nil {
			logger.Warn("membership not repaired", "error", err)
		}
	}
	s := &Store{directory: directory, logger: logger, changed: make(chan struct{})}
	s.publish(stored)
	return s
}

// Get returns the membership, and a channel that is closed when it changes.
func (s *Store) Get() (client.Membership, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current, s.changed
}

func (s *Store) publish(membership client.Membership) {
	s.directory.Credentials.RevokeNodes(func(id region.NodeID) bool { return membership.IsRemoved(uint64(id)) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.current, s.changed = membership, make(chan struct{})
}

// adopt syncs a newer membership before the agent acts on it, so that no reboot takes the agent back.
func (s *Store) adopt(announced client.Membership) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// One of equal age may differ, because the file of an earlier build has no checksum.
	if current, _ := s.Get(); current.IsNewerThan(announced) || !announced.IsNewerThan(current) && slices.EqualFunc(current.Members, announced.Members, isSameNode) {
		return nil
	}
	if err := s.directory.WriteMembership(announced); err != nil {
		return err
	}
	s.publish(announced)
	s.logger.Info("membership changed", "epoch", GetEpoch(announced), "member_count", len(announced.Members), "highest_node_id", announced.HighestNodeID)
	return nil
}

func isSameNode(a, b client.Member) bool {
	a.IsLearner = b.IsLearner
	return a == b
}

// RegisterHandlers adds the routes by which ledger nodes announce the membership, and users read it.
func (s *Store) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle("GET /v1/membership", httpapi.Handler(s.handleGet))
	mux.Handle("PUT /v1/membership", httpapi.RequireRole(pki.RoleLedger, httpapi.Handler(s.handlePut)))
}

func (s *Store) handleGet(*http.Request) (any, *client.Error) {
	current, _ := s.Get()
	return current, nil
}

func (s *Store) handlePut(request *http.Request) (any, *client.Error) {
	var announced client.Membership
	if failure := httpapi.DecodeBody(request, &announced); failure != nil {
		return nil, failure
	}
	if failure := s.acceptMembership(announced); failure != nil {
		return nil, failure
	}
	return s.handleGet(request)
}

func (s *Store) acceptMembership(announced client.Membership) *client.Error {
	if err := datadir.CheckMembership(announced); err != nil {
		return httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	if err := s.adopt(announced); err != nil {
		s.logger.Error("membership not stored", "error", err)
		return httpapi.NewError(http.StatusInternalServerError, "%v", err)
	}
	return nil
}
