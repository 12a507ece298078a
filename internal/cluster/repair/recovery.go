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
	"lumen.example/lumen.git/internal/base/column"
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

	lostEpoch   region.Epoch
	revocations []pki.Revocation
	logs        []consensus.StoredLog
	lastIndex   region.LedgerIndex // the highest in logs
	lostState   *ledger.State      // at lastIndex
	// By domain: the lowest and the highest budget in the manifest and in logs.
	budgets, highestBudgets    []region.Milliwatts
	surveyedCount, answerCount int
}

// PrepareRecovery reads what is left of the cluster, and checks that it has no working quorum.
func PrepareRecovery(ctx context.Context, config RecoveryConfig) (*Recovery, error) {
	if count := len(config.Nodes); !slices.Contains([]int{1, 3, 5, 7}, count) {
		return nil, fmt.Errorf("got %d new nodes, expected 1, 3, 5 or 7", count)
	}
	if err := datadir.CheckAbsent(config.OutputDirectory); err != nil {
		return nil, err
	}
	r := &Recovery{RecoveryConfig: config}
	if err := r.readNodeFiles(); err != nil {
		return nil, err
	}
	if _, err := r.placeNodes(r.lostEpoch); err != nil {
		return nil, err
	}
	if err := errors.Join(r.readLogs(), r.surveyMachines(ctx)); err != nil {
		return nil, err
	}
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
	snapshot := ledger.NewRecoverySnapshot(r.plan, epoch, r.budgets).KeepRevocations(r.revocations).KeepAppliedPlan(r.appliedPlan)
	recovered, err := r.writer.WriteRecoveredCluster(r.OutputDirectory, nodes, snapshot.KeepRestrictions(r.lostState).Encode(), r.revocations)
	if err == nil {
		r.Operator.AdoptMembership(recovered)
	}
	return err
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
	}
	if r.plan == nil {
		return fmt.Errorf("no --from directory has intact files; add a directory nodes/NAME from the output of lumen init: %w", damage)
	}
	for _, directory := range directories {
		id, isNode := directory.Config.Identity.NodeID()
		if !isNode || directory.Config.Fingerprint != r.cluster.Fingerprint {
			return fmt.Errorf("%s belongs to %s, expected a ledger node of cluster %s", directory.Path, directory.Config.Identity, r.cluster.Fingerprint)
		}
		r.lostEpoch = max(r.lostEpoch, id.Epoch())
		stored, _ := directory.ReadRevocations() // A damaged copy must not prevent the recovery.
		r.revocations = pki.MergeRevocations(r.revocations, stored.Revocations)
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

// readLogs finds the newest plan, and the range of each budget.
func (r *Recovery) readLogs() error {
	initial := r.plan
	r.lostState = ledger.NewState(initial)
	for _, path := range r.SourceDirectories {
		logs, err := consensus.ReadStoredLogs(filepath.Join(path, datadir.RaftDirectory))
		if err != nil {
			return err
		}
		r.logs = append(r.logs, logs...)
		// The copy is of a committed activation, so it goes before an uncommitted one of the same version.
		if bundle, err := (&datadir.Directory{Path: path}).ReadAppliedPlan(); err == nil {
			r.adoptPlan(ledger.NewStoredPlan(bundle.Revision, bundle.Encode()))
		} else if errors.Is(err, diskformat.ErrVersion) {
			return err
		}
	}
	var budgetLists [][]region.Milliwatts
	for _, stored := range r.logs {
		state, budgets, err := replayLog(initial, stored)
		if err != nil {
			return err
		}
		r.adoptPlan(state.AppliedPlan())
		r.revocations = pki.MergeRevocations(r.revocations, state.Trust().Revocations)
		if stored.GetLastIndex() > r.lastIndex {
			r.lostState = state
		}
		budgetLists, r.lastIndex = append(budgetLists, budgets), max(r.lastIndex, stored.GetLastIndex())
	}
	r.budgets = column.Map(r.plan.Domains, func(domain plan.Domain) region.Milliwatts { return domain.Budget })
	r.highestBudgets = slices.Clone(r.budgets)
	for _, budgets := range budgetLists {
		for domain, budget := range budgets[:min(len(budgets), len(r.budgets))] {
			r.budgets[domain], r.highestBudgets[domain] = min(r.budgets[domain], budget), max(r.highestBudgets[domain], budget)
		}
	}
	return nil
}

// adoptPlan ignores a plan that is nil, damaged or not newer.
func (r *Recovery) adoptPlan(stored *ledger.StoredPlan) {
	if stored != nil && stored.Revision.IsNewerThan(r.plan.Revision) {
		if compiled, err := stored.Decode(); err == nil {
			r.plan, r.appliedPlan = compiled, stored
		}
	}
}

// surveyMachines asks evenly spaced agents for the nodes, in case operator.yaml lists only former ones.
func (r *Recovery) surveyMachines(ctx context.Context) error {
	authority := r.writer.Authority()
	// Otherwise no node would answer, and a healthy cluster would pass for a lost one.
	if !r.Operator.TrustsAuthority(authority.KeyPair.Certificate) {
		return fmt.Errorf("the operator configuration belongs to another cluster than %s", r.AuthorityDirectory)
	}
	credentials, err := authority.IssueCredentials(pki.AuthorityHolder)
	if err != nil {
		return err
	}
	machineCount := len(r.plan.Machines)
	sample := make([]region.MachineID, min(machineCount, maxSurveyedMachines))
	for i := range sample {
		sample[i] = region.MachineID(i * machineCount / len(sample))
	}
	newest, answerCount := membership.Caller{Plan: r.plan, Port: r.cluster.AnnouncementPort, Credentials: credentials}.Survey(ctx, sample)
	r.surveyedCount, r.answerCount = len(sample), answerCount
	r.Operator.AdoptMembership(newest)
	return nil
}

// checkOldNodes fails if a node leads within timeout, or has entries that were not read.
func (r *Recovery) checkOldNodes(ctx context.Context, timeout time.Duration) error {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		status, err := r.Operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Leader != "" {
			return fmt.Errorf("%w, led by %s; replace a failed node with lumen member remove and lumen member add", ErrQuorumWorks, status.Leader)
		}
		if err := status.CheckCertificate(); err != nil {
			return fmt.Errorf("the cluster may still work: %w", err)
		}
		hasLog := func(node client.NodeStatus) bool { return node.CommitIndex > 0 }
		if slices.ContainsFunc(status.Nodes, hasLog) && time.Since(start) < timeout {
			continue
		}
		for _, node := range status.Nodes {
			if region.LedgerIndex(node.CommitIndex) > r.lastIndex {
				return fmt.Errorf("node %q answers with a log up to index %d, but the --from directories end at index %d; pass a copy of its directory too",
					node.Name, node.CommitIndex, r.lastIndex)
			}
		}
		return nil
	}
}
