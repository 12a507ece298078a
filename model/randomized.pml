/*
 * RUNS random runs of a large cluster, with every kind of step. Spin's own simulator is too slow,
 * so the runs are one deterministic step of the compiled verifier, which draws from the C library.
 */
#include "wide_quorum.pml"

#define STEPS_PER_RUN 400
#define DRAW(variable, limit) c_code { now.variable = random() % (limit); }
/* Each receiver is reached with probability 3/4, unless it is across the current partition. */
#define DRAW_RECEIVERS(side) \
	c_code { now.receivers = random() | random(); }; \
	receivers = receivers & (HAS(nodeSide, ID(actor)) -> side : 255 - side)
#define FOR_NODES(action) DRAW_RECEIVERS(nodeSide); \
	for (peer : 0 .. NODES - 1) { WHEN(HAS(receivers, peer) && peer != ID(actor)) action END }
#define FOR_WITNESSES(action) DRAW_RECEIVERS(witnessSide); \
	for (peer : 0 .. WITNESSES) { WHEN(HAS(receivers, peer)) action END }

byte actor, peer, entryIndex, choice, receivers, nodeSide, witnessSide, savedMatch;
int runIndex, stepIndex, totalRollbackCount;

inline resetCluster() {
	for (actor : 0 .. STALE) { becomeFollower(actor); eraseDisk(actor) }
	for (i : 0 .. NODES - 1) { forgottenTerm[i] = 0 }
	for (i : 0 .. WITNESSES) { witnessTerm[i] = 0; witnessPosition[i] = 0 }
	totalRollbackCount = totalRollbackCount + rollbackCount;
	backupOwner = BACKUP; acknowledgedLength = 0; rollbackCount = 0; oldNodes = 0; caughtUpNodes = 0; ledTerms = 0
}

inline stepFault() {
	if
	:: choice < 3 -> rollBack(actor)
	:: choice >= 3 && choice < 5 -> WHEN(backupOwner != BACKUP) actor = backupOwner; rollBack(actor) END
	:: choice >= 5 && choice < 8 -> takeBackup(actor)
	:: choice >= 8 && choice < 10 -> compactLog(actor)
	:: choice >= 10 && choice < 12 -> delayRequests(actor)
	:: choice == 12 -> crash(actor)
	:: choice == 13 -> campaign(actor)
	:: choice >= 14 && choice < 20 -> DRAW_RECEIVERS(nodeSide); campaignAfterPreVote(actor, receivers)
	:: choice >= 20 && choice < 22 -> nodeSide = 0; witnessSide = 0
	:: else -> DRAW(nodeSide, 256); DRAW(witnessSide, 256)
	fi
}

inline stepCandidate() {
	FOR_NODES(requestVote(actor, peer));
	WHEN(choice & 3) FOR_WITNESSES(requestGrant(actor, peer)) END;
	WHEN((choice & 12) && actor != STALE) replayVotes(actor); takeOffice(actor) END
}

inline stepLeader() {
	entryIndex = node[actor].length - (node[actor].length > 1 && choice % 5 == 0);
	DRAW(choice, 256);
	WHEN(choice & 1)
		/* Sometimes the replies are lost. */
		FOR_NODES(savedMatch = node[actor].match[peer]; replicate(actor, peer, entryIndex);
			WHEN(choice % 7 == 0) node[actor].match[peer] = savedMatch END)
	END;
	WHEN(choice & 2) FOR_NODES(sendHeartbeat(actor, peer)) END;
	WHEN(choice & 4) FOR_WITNESSES(sendPosition(actor, peer, entryIndex)) END;
	WHEN(choice & 8) FOR_WITNESSES(sendPosition(actor, peer, 0)) END;
	WHEN(actor != STALE)
		beginStaleRead(actor); confirmRead(actor);
		WHEN(choice >> 5 == 0) propose(actor, 0) END;
		WHEN(choice >> 5 == 1) changeMembers(actor) END;
		WHEN(choice >> 5 == 2) changeWitnesses(actor) END;
		WHEN(choice & 16) commitEntry(actor, entryIndex) END
	END
}

active proctype chooseSteps() {
	d_step {
		for (runIndex : 1 .. RUNS) {
			for (stepIndex : 1 .. STEPS_PER_RUN) {
				DRAW(actor, NODES + 1); DRAW(choice, 30 * NODES);
				actor = (actor == BACKUP -> STALE : actor);
				if
				:: choice < 28 && actor != STALE -> stepFault()
				:: choice >= 28 && node[actor].role == CANDIDATE -> stepCandidate()
				:: choice >= 28 && node[actor].role == LEADER -> stepLeader()
				:: else
				fi
			}
			resetCluster()
		}
		c_code {
			printf("%d runs, %d elections, %d commits, %d rollbacks\n", RUNS, electionCount, commitCount, now.totalRollbackCount);
		}
	}
}
