package repair

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/diskformat"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/cluster/membership"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// electionWait is how long reachable nodes get to elect a leader: several election timeouts.
	electionWait = 4 * time.Second
	pollInterval = 200 * time.Millisecond
	// maxSurveyedMachines keeps the survey within a few seconds.
	maxSurveyedMachines = 500
)

// ErrQuorumWorks refuses the recovery of a cluster that has a leader.
var ErrQuorumWorks = errors.New("the ledger has a working quorum")

// RecoveryConfig describes the recovery of one cluster.
type RecoveryConfig struct {
	Operator           *client.Operator
	AuthorityDirectory string
	// SourceDirectories are directories of old ledger nodes. They are only read.
	SourceDirectories []string
	OutputDirectory   string
	Nodes             []client.MemberRequest
}

// Recovery is a recovery that has been checked and has changed nothing yet.
type Recovery struct {
	RecoveryConfig
	cluster     datadir.Cluster
	plan        *plan.Plan
	appliedPlan *ledger.StoredPlan // nil if plan is that of lumen init
	writer      *datadir.NodeWriter

	credentials *pki.Credentials // of the CA's holder

	lostEpoch region.Epoch
	// lostMembership is the newest that a source, an agent or a node holds.
	lostMembership client.Membership
	// formerMembership is the newest of those with Raft endpoints, which operator.yaml lacks.
	formerMembership client.Membership
	trust            pki.Trust // of the sources; Index is that of RootsPEM
	logs             []consensus.StoredLog
	lastIndex        region.LedgerIndex // the highest in logs
	lostState        *ledger.State      // the newest that a log without a gap gives
	partialStates    []*ledger.State    // from the longer logs with a gap
	// By domain: the lowest and the highest budget in the manifest and in logs.
	budgets, highestBudgets []region.Milliwatts

	surveyedMachines              []region.MachineID
	survey                        membership.SurveyResult
	lostMoves                     []plan.LostMove
	sourceNodes                   map[region.NodeID]bool
	lostMovesError                error
	beginsPaused, beginsInStandby bool // set by Commit
	lacksSourceQuorum             bool // likewise
}

// PrepareRecovery reads what is left of the cluster, and checks that it has no working quorum.
func PrepareRecovery(ctx context.Context, config RecoveryConfig) (*Recovery, error) {
	if count := len(config.Nodes); !slices.Contains([]int{1, 3, 5, 7}, count) {
		return nil, fmt.Errorf("got %d new nodes, expected 1, 3, 5 or 7", count)
	}
	if err := datadir.CheckAbsent(config.OutputDirectory); err != nil {
		return nil, err
	}
	r := &Recovery{RecoveryConfig: config, sourceNodes: map[region.NodeID]bool{}}
	if err := r.readNodeFiles(); err != nil {
		return nil, err
	}
	if _, err := r.placeNodes(r.lostEpoch); err != nil {
		return nil, err
	}
	if err := r.readLogs(); err != nil {
		return nil, err
	}
	if err := r.surveyMachines(ctx); err != nil {
		return nil, err
	}
	r.findLostMoves(ctx)
	return r, r.checkOldNodes(ctx, electionWait)
}

// GetRegion returns the name of the region.
func (r *Recovery) GetRegion() string { return r.cluster.Region }

// Commit writes the directories of the new cluster, and makes the operator's client call its nodes.
func (r *Recovery) Commit(ctx context.Context) error {
	// The confirmation may have taken any time.
	if err := r.checkOldNodes(ctx, 0); err != nil {
		return err
	}
	lostEpoch := max(r.lostEpoch, r.lastIndex.Epoch(), membership.GetEpoch(r.Operator.GetMembership()))
	epoch, err := datadir.ReserveEpoch(r.AuthorityDirectory, lostEpoch)
	if err != nil {
		return fmt.Errorf("record the recovery in %s: %w", r.AuthorityDirectory, err)
	}
	nodes, err := r.placeNodes(epoch)
	if err != nil {
		return err
	}
	trust := r.buildTrust(epoch)
	snapshot := r.buildSnapshot(epoch).KeepTrust(trust)
	r.beginsPaused, r.beginsInStandby, r.lacksSourceQuorum = snapshot.BeginsPaused(), snapshot.BeginsInStandby(), snapshot.LacksSourceQuorum()
	recovered, err := r.writer.WriteRecoveredCluster(r.OutputDirectory, nodes, snapshot.Encode(), trust.Revocations, r.formerMembership)
	if err == nil {
		r.Operator.AdoptMembership(recovered)
	}
	return err
}

func (r *Recovery) buildSnapshot(epoch region.Epoch) *ledger.Snapshot {
	snapshot := ledger.NewRecoverySnapshot(r.plan, epoch, r.budgets).KeepRecords(r.plan, r.lostState).KeepAppliedPlan(r.appliedPlan)
	newest := r.lostState
	for _, partial := range r.partialStates {
		snapshot.KeepRestrictions(r.plan, partial)
		if compareStates(partial, newest) > 0 {
			newest = partial
		}
	}
	snapshot.KeepStandby(r.plan, newest, r.survey.OpenGates)
	snapshot.NoteSourceCount(len(r.sourceNodes), len(r.lostMembership.Members))
	for _, move := range r.lostMoves {
		snapshot.HoldAsRetired(move.Instance)
	}
	if r.lacksEntries() {
		snapshot.PauseForLostHolds(r.plan)
	}
	return snapshot
}

func (r *Recovery) placeNodes(epoch region.Epoch) ([]datadir.Node, error) {
	return r.cluster.PlaceNodes(r.Nodes, epoch.GetFirstNodeID(), nil, r.plan)
}

// readNodeFiles takes the plan and the launches from the first source in which they are intact.
func (r *Recovery) readNodeFiles() error {
	var files client.NodeFiles
	var damage error
	var directories []*datadir.Directory
	for _, path := range r.SourceDirectories {
		directory, err := datadir.Open(path)
		if err != nil {
			// A mistyped path must not pass for a damaged directory: its budgets would be lost.
			if _, statErr := os.Stat(filepath.Join(path, datadir.RaftDirectory)); statErr != nil {
				return err
			}
		} else {
			directories = append(directories, directory)
			if r.plan == nil {
				files, err = r.readPlanAndLaunches(directory)
			}
		}
		if errors.Is(err, diskformat.ErrVersion) {
			return err
		}
		damage = errors.Join(damage, err)
		stored, _ := (&datadir.Directory{Path: path}).ReadRevocations() // A damaged copy must not prevent the recovery.
		if directory != nil {
			stored.RootsPEM = string(directory.Credentials.Roots().EncodePEM())
		}
		r.adoptTrust(stored)
	}
	if r.plan == nil {
		return fmt.Errorf("no --from directory has intact files; add a directory nodes/NAME from the output of lumen init: %w", damage)
	}
	for _, directory := range directories {
		id, isNode := directory.Config.Identity.NodeID()
		if !isNode || directory.Config.Fingerprint != r.cluster.Fingerprint {
			return fmt.Errorf("%s belongs to %s, expected a ledger node of cluster %s", directory.Path, directory.Config.Identity, r.cluster.Fingerprint)
		}
		r.lostEpoch, r.sourceNodes[id] = max(r.lostEpoch, id.Epoch()), true
		if stored, err := directory.ReadMembership(); err == nil {
			r.noteMembership(stored)
		}
	}
	var err error
	r.writer, err = datadir.NewNodeWriter(r.AuthorityDirectory, files)
	return err
}

func (r *Recovery) readPlanAndLaunches(directory *datadir.Directory) (client.NodeFiles, error) {
	compiled, encodedPlan, err := directory.ReadPlan()
	if err != nil {
		return client.NodeFiles{}, err
	}
	launches, err := directory.ReadLaunches(compiled)
	if err != nil {
		return client.NodeFiles{}, err
	}
	r.cluster, r.plan = directory.Config.Cluster, compiled
	return r.cluster.EncodeNodeFiles(encodedPlan, launches)
}

// surveyMachines asks agents what they store, in case operator.yaml or the sources are outdated.
func (r *Recovery) surveyMachines(ctx context.Context) error {
	authority := r.writer.Authority()
	// Otherwise no node would answer, and a healthy cluster would pass for a lost one.
	if !r.Operator.TrustsAuthority(authority.KeyPair.Certificate) {
		return fmt.Errorf("the operator configuration belongs to another cluster than %s", r.AuthorityDirectory)
	}
	var err error
	if r.credentials, err = authority.IssueCredentials(pki.AuthorityHolder); err != nil {
		return err
	}
	r.credentials.Revoke(r.trust.Revocations...)
	r.credentials.RevokeMachines(r.plan.RefusesAgent)
	r.surveyedMachines = r.selectSurveyedMachines()
	r.survey = membership.Caller{Plan: r.plan, Port: r.cluster.AnnouncementPort, Credentials: r.credentials}.Survey(ctx, r.surveyedMachines)
	r.Operator.AdoptMembership(r.survey.Membership)
	r.noteMembership(r.survey.Membership)
	if listed := r.Operator.GetMembership(); membership.GetEpoch(listed) == membership.GetEpoch(r.lostMembership) {
		r.noteMembership(listed)
	}
	return errors.Join(r.checkAuthority(authority), r.selectNodeSigner())
}

// selectSurveyedMachines returns evenly spaced machines.
func (r *Recovery) selectSurveyedMachines() []region.MachineID {
	machineCount := len(r.plan.Machines)
	sample := make([]region.MachineID, min(machineCount, maxSurveyedMachines))
	for i := range sample {
		sample[i] = region.MachineID(i * machineCount / len(sample))
	}
	return sample
}
