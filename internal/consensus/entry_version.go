package consensus

// oldLeaderPreferenceTicks delays a campaign beyond the election timeout of every other node.
const oldLeaderPreferenceTicks = 2 * electionTicks

// UpgradeStage says which members are known to read the newest entries that this build writes. Later stages are greater.
type UpgradeStage uint32

const (
	// UpgradeMinority means that no majority of the voters is.
	UpgradeMinority UpgradeStage = iota
	// UpgradeMajority means that a majority is, and that another member runs an earlier build.
	UpgradeMajority
	// UpgradeAllHeard means that a majority is, and that this process has never heard the other members.
	UpgradeAllHeard
	// UpgradeComplete means that all members are.
	UpgradeComplete
)

// GetUpgradeStage implements Log.
func (c *Core) GetUpgradeStage() UpgradeStage {
	configuration, stage, upgradedVoterCount := c.log.getLatest(), UpgradeComplete, 0
	for _, member := range configuration.Members {
		switch peer, isHeard := c.peers[member.ID]; {
		case member.ID == c.id || peer.readableVersion >= c.readableVersion:
			if !member.IsLearner {
				upgradedVoterCount++
			}
		case isHeard:
			stage = UpgradeMajority
		default:
			stage = min(stage, UpgradeAllHeard)
		}
	}
	if 2*upgradedVoterCount <= configuration.countVoters() {
		return UpgradeMinority
	}
	return stage
}

// SetPrefersOldLeader implements Log.
func (c *Core) SetPrefersOldLeader(prefersOldLeader bool) { c.prefersOldLeader = prefersOldLeader }

func (c *Core) getCampaignDelayTicks() int {
	if c.prefersOldLeader && c.GetUpgradeStage() != UpgradeComplete {
		return oldLeaderPreferenceTicks
	}
	return 0
}

// mustYieldToOldBuild reports whether this leader was elected only for its longer log. Once it is established,
// a voter of the earlier build has that log too, and can win.
func (c *Core) mustYieldToOldBuild() bool {
	return c.prefersOldLeader && c.isEstablishedLeader() && c.GetUpgradeStage() == UpgradeMinority
}
