/*
 * Every interleaving of a small cluster. A crash needs no step of its own here: a node may stop at
 * any point, and campaign from any role. PreVote only forbids some of these campaigns. Delayed
 * requests of dead processes and lowered commit indexes are left to randomized.pml.
 */
#include "wide_quorum.pml"

#if defined(CHANGE_WITNESS) || defined(WITHOUT_JOINT_CHANGE)
#define LAST_WITNESS WITNESSES
#else
#define LAST_WITNESS (WITNESSES - 1)
#endif
#define CHOOSE(variable, first, last) variable = first; do :: variable < (last) -> variable++ :: break od
#define STEP(action) skip; d_step { action; actor = 0; peer = 0; entryIndex = 0 }
#define CHOOSE_FOLLOWER CHOOSE(peer, 1, NODES - 1); peer = (actor + peer) % NODES

byte actor, peer, entryIndex;

active proctype chooseSteps() {
#if OLD_VOTERS == NEW_VOTERS
	STEP(campaign(actor)); /* the nodes are symmetric */
#endif
end:
	do
	:: atomic {
		CHOOSE(actor, 0, NODES - 1);
		if
		:: STEP(campaign(actor))
		:: node[actor].role == CANDIDATE ->
			if
			:: CHOOSE_FOLLOWER; STEP(requestVote(actor, peer))
			:: CHOOSE(peer, 0, LAST_WITNESS); STEP(requestGrant(actor, peer))
			:: STEP(replayVotes(actor); takeOffice(actor))
			fi
		:: node[actor].role == LEADER ->
			if
			:: STEP(propose(actor, 0))
			:: STEP(changeMembers(actor))
			:: STEP(changeWitnesses(actor))
			:: STEP(beginStaleRead(actor); confirmRead(actor))
			:: CHOOSE_FOLLOWER; STEP(sendHeartbeat(actor, peer))
			:: CHOOSE_FOLLOWER; CHOOSE(entryIndex, 1, node[actor].length); STEP(replicate(actor, peer, entryIndex))
			:: CHOOSE(peer, 0, LAST_WITNESS); CHOOSE(entryIndex, 0, node[actor].length); STEP(sendPosition(actor, peer, entryIndex))
			:: CHOOSE(entryIndex, 1, node[actor].length); STEP(commitEntry(actor, entryIndex))
			fi
#ifdef SNAPSHOTS
		:: STEP(compactLog(actor))
#endif
#ifndef EMPTY_DISKS_ONLY
		:: rollbackCount < MAX_ROLLBACKS && backupOwner == BACKUP -> STEP(takeBackup(actor))
#endif
		:: rollbackCount < MAX_ROLLBACKS -> STEP(rollBack(actor))
		fi
	}
	od
}
