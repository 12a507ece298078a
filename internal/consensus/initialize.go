package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/consensus/storage"
)

const initialTerm region.Term = 1

// InitialState describes a new cluster. Every member must be initialized with the same value.
type InitialState struct {
	Members []Member
	// Witnesses are in force at first. SpareWitnesses, best first, replace them while they are silent.
	Witnesses, SpareWitnesses []Witness
	// Index is the index of the first Restored event, and the ClusterID. Zero means 1. A cluster that
	// replaces a lost one needs an Index far above every index that the lost one can have reached.
	Index region.LedgerIndex
	// Data is the application's snapshot at Index.
	Data []byte
	// HighestNodeID, if above the members' IDs, keeps the IDs of a lost cluster from being reused.
	HighestNodeID region.NodeID
}

// Initialize creates the store of node id in a new cluster, and fails if directory already
// has one. Nothing else creates a cluster: a node that opens an empty directory waits for a leader.
func Initialize(directory string, id region.NodeID, initial InitialState) error {
	if _, isMember := initial.buildConfiguration().findMember(id); !isMember {
		return fmt.Errorf("initialize %s: node %d is not among the members", directory, id)
	}
	if err := storage.Create(storage.PrivateFileSystem, directory, initial.WriteStore); err != nil {
		return fmt.Errorf("initialize %s: %w", directory, err)
	}
	return nil
}

func (s InitialState) buildConfiguration() *Configuration {
	configuration := &Configuration{
		Cluster: ClusterID(cmp.Or(s.Index, 1)), Members: s.Members, HighestNodeID: s.HighestNodeID,
		Witnesses: s.Witnesses, WitnessCandidates: slices.Concat(s.Witnesses, s.SpareWitnesses),
	}
	for _, member := range s.Members {
		configuration.HighestNodeID = max(configuration.HighestNodeID, member.ID)
	}
	return configuration
}

// WriteStore fills an empty store. A simulation calls it in place of Initialize.
func (s InitialState) WriteStore(store storage.Store) error {
	configuration := s.buildConfiguration()
	if err := configuration.validate(); err != nil {
		return err
	}
	index := region.LedgerIndex(configuration.Cluster)
	if err := store.WriteSnapshot(index, s.Data); err != nil {
		return err
	}
	return store.Save(storage.Update{
		HardState: &raftpb.HardState{Term: new(uint64(initialTerm)), Commit: new(uint64(index))},
		Snapshot:  configuration.describeSnapshot(Position{initialTerm, index}),
		Sync:      true,
	})
}
