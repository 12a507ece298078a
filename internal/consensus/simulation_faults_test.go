package consensus

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"

	"lumen.example/lumen.git/internal/base/region"
)

// faultPlan selects a cluster and the faults that it suffers besides crashes and network faults.
type faultPlan struct {
	nodeCount, witnessCount           int
	hasOldDisks, hasMembershipChanges bool
}

// runFaults injects faults for 20 s, and then requires every member to confirm a read of a new entry.
func runFaults(seed uint64, plan faultPlan) (s *simulation) {
	s = newSimulation(seed, plan.nodeCount, plan.witnessCount, min(plan.witnessCount, 2))
	defer func() {
		if value := recover(); value != nil {
			s.checker.reportViolation("panic: %v", value)
		}
	}()
	s.lossRate, s.duplicateRate, s.longDelayRate = 0.05*s.random.Float64(), 0.2*s.random.Float64(), 0.05*s.random.Float64()
	for range 50 {
		s.runFor(s.drawDuration(800 * time.Millisecond))
		s.injectFault(plan)
	}
	s.lossRate, s.duplicateRate, s.longDelayRate = 0, 0, 0
	s.runFor(maxFaultDuration)
	for _, node := range s.nodes {
		s.startNode(node)
	}
	if !s.waitForAllMembers(20 * time.Second) {
		s.checker.reportViolation("no recovery after the faults ended:%s", s.describeNodes())
	}
	return s
}

const maxFaultDuration = 3 * time.Second

func (s *simulation) injectFault(plan faultPlan) {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	if leader := s.findLeader(); leader != nil && s.random.IntN(3) == 0 {
		node = leader
	}
	for _, other := range s.nodes {
		other.backups = append(other.backups, other.disk.Clone())
	}
	duration := s.drawDuration(maxFaultDuration)
	switch s.random.IntN(14) {
	case 0:
		s.crashNode(node)
		s.scheduleAfter(duration, func() { s.startNode(node) })
	case 1:
		node.pausedUntil = s.now.Add(duration)
	case 2:
		node.application.stalledUntil = s.now.Add(duration)
	case 3:
		node.disk.WriteError = syscall.ENOSPC
		s.scheduleAfter(duration/4, func() {
			node.disk.WriteError = nil
			s.startNode(node)
		})
	case 4, 5:
		s.partitionNode(node, duration)
	case 6, 7, 8:
		if plan.hasOldDisks {
			s.rollBackIfTolerated(node, plan.nodeCount)
		}
	case 9:
		s.failWitness(duration)
	case 10:
		if plan.hasMembershipChanges {
			s.changeMembers(node, plan.nodeCount)
		}
	case 12:
		node.syncDuration = s.drawDuration(duration + 1)
		s.scheduleAfter(duration, func() { node.syncDuration = 0 })
		for _, witness := range s.witnesses[:s.random.IntN(len(s.witnesses)+1)] {
			witness.syncDuration = s.drawDuration(duration + 1)
			s.scheduleAfter(duration, func() { witness.syncDuration = 0 })
		}
	case 13:
		node.reach = 1 + s.random.IntN(3)
		if node.core != nil {
			node.core.SetWitnessCount(2*node.reach - 1)
		}
	case 11:
		if s.random.IntN(4) == 0 {
			for _, other := range s.nodes {
				s.crashNode(other)
				s.scheduleAfter(s.drawDuration(maxFaultDuration), func() { s.startNode(other) })
			}
		}
	}
}

// partitionNode cuts the node off entirely, or cuts random directions of its links. Links heal one by one.
func (s *simulation) partitionNode(node *simulatedNode, duration time.Duration) {
	isTotal := s.random.IntN(2) == 0
	for host := range maxHosts {
		for _, link := range []*bool{&s.blocked[node.id][host], &s.blocked[host][node.id]} {
			if isTotal || s.random.IntN(2) == 0 {
				*link = true
				s.scheduleAfter(duration-s.drawDuration(duration/2+1), func() { *link = false })
			}
		}
	}
}

func (s *simulation) failWitness(duration time.Duration) {
	if len(s.witnesses) == 0 {
		return
	}
	witness := s.witnesses[s.random.IntN(len(s.witnesses))]
	if s.random.IntN(2) == 0 {
		witness.core = NewWitnessCore(WitnessState{Incarnation: Incarnation(s.random.Uint64())})
		return
	}
	witness.isDown, witness.core = true, NewWitnessCore(witness.core.synced)
	s.scheduleAfter(3*duration, func() { witness.isDown = false })
}

// rollBackIfTolerated keeps the old nodes a minority of the smallest configuration.
func (s *simulation) rollBackIfTolerated(node *simulatedNode, minVoterCount int) {
	oldCount := 1
	for _, other := range s.nodes {
		if other != node && s.isOld(other) {
			oldCount++
		}
	}
	if 2*oldCount >= minVoterCount {
		return
	}
	backupIndex := max(0, len(node.backups)-1-s.random.IntN(8))
	if s.random.IntN(3) == 0 {
		backupIndex = s.random.IntN(2) * s.random.IntN(len(node.backups))
	}
	s.crashNode(node)
	node.disk, node.forgottenTerm = node.backups[backupIndex].Clone(), node.highestTerm
	s.startNode(node)
}

// isOld is true until the node has caught up in a term above all that it forgot, and no leader or
// candidate of those terms still runs.
func (s *simulation) isOld(node *simulatedNode) bool {
	hasCaughtUp := node.application.appliedTerm > node.forgottenTerm
	if hasCaughtUp && !slices.ContainsFunc(s.nodes, func(other *simulatedNode) bool {
		return other.core != nil && other.core.raftStatus.RaftState != raft.StateFollower && other.core.getTerm() <= node.forgottenTerm
	}) {
		node.forgottenTerm = 0
	}
	return node.forgottenTerm != 0
}

func (s *simulation) changeMembers(node *simulatedNode, minVoterCount int) {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	configuration := leader.core.GetStatus().Configuration
	if configuration.countVoters() > minVoterCount && s.random.IntN(3) > 0 {
		_ = leader.core.RemoveMember(node.id) // a refusal is as valid as a change
	} else if id := region.NodeID(len(s.nodes) + 1); id < firstWitnessHost && leader.core.AddMember(describeSimulatedMember(id)) == nil {
		s.startNode(s.addNode())
	}
}

// findLeader returns the established leader of the highest term, or nil.
func (s *simulation) findLeader() (leader *simulatedNode) {
	for _, node := range s.nodes {
		if node.core != nil && node.core.isEstablishedLeader() && (leader == nil || node.core.getTerm() > leader.core.getTerm()) {
			leader = node
		}
	}
	return leader
}

// waitForAllMembers waits until every running member has confirmed a read of a new entry.
func (s *simulation) waitForAllMembers(timeout time.Duration) bool {
	index := s.checker.acknowledgedIndex
	return s.runUntil(timeout, func() bool {
		leader := s.findLeader()
		return leader != nil && !slices.ContainsFunc(leader.core.log.getApplied().Members, func(member Member) bool {
			node := s.nodes[member.ID-1]
			return node.core != nil && (member.IsLearner || node.application.confirmedFloor <= index)
		})
	})
}

func (s *simulation) describeNodes() (description string) {
	for _, node := range s.nodes {
		if node.core != nil {
			status := node.core.GetStatus()
			description += fmt.Sprintf("\nnode %d: term %d, leader %d, commit index %d, log through %s, members %v: %s", node.id,
				status.Term, status.Leader, status.CommitIndex, node.core.log.getLastPosition(), status.Configuration.Members, status.WaitReason)
		}
	}
	return description
}
