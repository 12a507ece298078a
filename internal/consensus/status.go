package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// Status is one node's view of the cluster.
type Status struct {
	ID            region.NodeID      `json:"id"`
	Term          region.Term        `json:"term"`
	Leader        region.NodeID      `json:"leader"`
	CommitIndex   region.LedgerIndex `json:"commit_index"`
	LastIndex     region.LedgerIndex `json:"last_index"`
	SnapshotIndex region.LedgerIndex `json:"snapshot_index"`
	// Configuration is as of CommitIndex. It is empty while the log is.
	Configuration Configuration `json:"configuration"`
	// WaitReason tells an operator for whom the ledger waits. It is empty while the ledger works.
	WaitReason string `json:"wait_reason,omitempty"`
	// SyncDuration is that of the last sync of this node's log, or of the write in progress if that is longer.
	SyncDuration time.Duration `json:"-"`
	// SlowWitnesses describes the witnesses in force that have recently reported a slow disk to this node.
	SlowWitnesses []string `json:"-"`
	// FailedWitnesses, on a leader, describes the witnesses in force that are silent, lost their state or have a hung disk.
	FailedWitnesses []string `json:"-"`
	// AnsweringCandidates, on a leader, are the witness candidates that have answered a recent probe.
	AnsweringCandidates []region.MachineID `json:"-"`
	// StalledVoters, on a leader, names the voters that answer heartbeats but acknowledge no entries.
	StalledVoters []string `json:"-"`
	// ContactTerm and ContactTime describe the last contact with a leader, or as the leader with a quorum.
	ContactTerm region.Term   `json:"-"`
	ContactTime clock.Instant `json:"-"`
}

// GetStatus returns the status as of the last Flush.
func (c *Core) GetStatus() Status {
	var stalledVoters, failedWitnesses []string
	if c.leadership != nil {
		stalledVoters, failedWitnesses = c.listStalledVoters(), c.listFailedWitnesses()
	}
	return Status{
		ID: c.id, Term: c.getTerm(), Leader: region.NodeID(c.raftStatus.Lead),
		CommitIndex: c.log.appliedIndex, LastIndex: c.log.getLastIndex(), SnapshotIndex: c.log.snapshotIndex,
		Configuration: *c.log.getApplied(), WaitReason: c.describeWait(), ContactTerm: c.lastContact.term, ContactTime: c.lastContact.time,
		AnsweringCandidates: c.listAnsweringCandidates(),
		StalledVoters:       stalledVoters, SyncDuration: c.writer.getDuration(c.now), FailedWitnesses: failedWitnesses, SlowWitnesses: c.listSlowWitnesses(),
	}
}

// DescribeSlowDisks names the disks that delay this node, whose log is in directory. It is empty if there is none.
func (s Status) DescribeSlowDisks(directory string) string {
	var disks []string
	if s.SyncDuration >= slowSyncDuration {
		disks = append(disks, describeSync(directory, s.SyncDuration))
	}
	disks = append(disks, s.SlowWitnesses...)
	if len(disks) == 0 {
		return ""
	}
	return "slow disk: " + strings.Join(disks, ", ")
}

func describeSync(disk string, duration time.Duration) string {
	return fmt.Sprintf("%s takes %.1f s to sync", disk, duration.Seconds())
}

func (c *Core) listFailedWitnesses() (descriptions []string) {
	for _, witness := range c.log.getApplied().ListActiveWitnesses() {
		if !c.isWitnessWorking(witness) {
			descriptions = append(descriptions, "witness "+witness.Name+" does not answer, lost its state, or cannot write to its disk")
		}
	}
	return descriptions
}

func (c *Core) listAnsweringCandidates() (machines []region.MachineID) {
	if c.leadership == nil {
		return nil
	}
	for _, candidate := range c.log.getApplied().WitnessCandidates {
		if probeCount, hasAnswered := c.leadership.answeredProbes[candidate.Machine]; hasAnswered && c.leadership.probeCount-probeCount <= 1 {
			machines = append(machines, candidate.Machine)
		}
	}
	return machines
}

func (c *Core) listSlowWitnesses() (descriptions []string) {
	for _, witness := range c.log.getLatest().ListActiveWitnesses() {
		if record := c.witnesses[witness.Machine]; record.syncDuration >= slowSyncDuration && c.now.Sub(record.heardTime) < 3*minElectionTimeout {
			descriptions = append(descriptions, describeSync("witness "+witness.Name, record.syncDuration))
		}
	}
	return descriptions
}

func (c *Core) describeWait() string {
	switch {
	case c.log.isEmpty():
		return "waiting for a leader to send a snapshot, because this node has no log: " + describeEmptyLog(c.damage)
	case c.log.getApplied().isRemoved(c.id):
		return "this node was removed from the cluster"
	case c.raftStatus.Lead == 0 && (c.now < c.election.noticeDeadline || c.writer.isSyncPending()):
		return "waiting for an election, whose votes are being synced"
	case c.raftStatus.Lead == 0 && c.lastContact.term != 0 && c.now.Sub(c.lastContact.time) < 3*minElectionTimeout:
		return "waiting for an election" // followers hear each other only in campaigns
	case c.raftStatus.Lead == 0 || c.leadership != nil && c.leadership.ticksSinceWideRound > electionTicks:
		return c.describeMissingQuorum()
	case c.leadership != nil:
		return c.describeStall()
	}
	return ""
}

func describeEmptyLog(damage string) string { return cmp.Or(damage, "the store is new or was erased") }

func (c *Core) describeMissingQuorum() string {
	configuration := c.log.getApplied()
	nodeNames := c.listUnreachableVoters(configuration)
	maxSilence := 10 * time.Second // a node that does not lead hears witnesses only in its own campaigns
	if c.leadership != nil {
		maxSilence = minElectionTimeout
	}
	var witnessProblems []string
	for _, witness := range slices.Concat(c.log.getLatest().Witnesses, c.log.getLatest().OutgoingWitnesses) {
		switch record, found := c.witnesses[witness.Machine]; {
		case record.Cluster > c.cluster:
			return fmt.Sprintf("witness %s reports that cluster %d has replaced this node's cluster %d", witness.Name, record.Cluster, c.cluster)
		case !found || c.now.Sub(record.heardTime) > maxSilence:
			witnessProblems = append(witnessProblems, witness.Name+" does not answer")
		case record.syncDuration >= hungSyncDuration:
			witnessProblems = append(witnessProblems, witness.Name+" has a hung disk")
		case record.Incarnation != witness.Incarnation:
			witnessProblems = append(witnessProblems, witness.Name+" lost its state")
		case c.log.getLastPosition().IsBefore(record.Position):
			witnessProblems = append(witnessProblems, fmt.Sprintf("%s needs a log that reaches %s", witness.Name, record.Position))
		}
	}
	slices.Sort(witnessProblems)
	nodes, witnesses := strings.Join(nodeNames, ", "), strings.Join(slices.Compact(witnessProblems), ", ")
	switch {
	case 2*len(nodeNames) >= configuration.countVoters():
		return fmt.Sprintf("waiting for a majority of the ledger nodes (unreachable: %s)", nodes)
	case nodes != "" && witnesses != "":
		return fmt.Sprintf("waiting for every ledger node (unreachable: %s) or a majority of the witnesses (%s)", nodes, witnesses)
	case witnesses != "" && c.election.campaign != nil && c.election.campaign.hasRequestedGrants:
		return fmt.Sprintf("waiting for a majority of the witnesses (%s)", witnesses)
	}
	return "waiting for an election"
}
