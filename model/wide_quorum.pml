/*
 * The wide quorum: Raft in which taking office, committing and reading each need every node, or a
 * majority of the nodes and a majority of the witnesses. docs/consensus.md states the rules.
 * exhaustive.pml and randomized.pml choose the steps. Defining WITHOUT_<RULE> removes one rule.
 *
 * A request and its reply are one step, and the decision that rests on replies is a later step.
 * That covers every delay within the life of the requesting process. Messages that outlive it are
 * modelled separately, by replayVotes and by the extra node STALE.
 */

#ifndef NODES
#define NODES 3
#endif
#ifndef WITNESSES
#define WITNESSES 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LOG
#define MAX_LOG 2
#endif
#ifndef MAX_ROLLBACKS
#define MAX_ROLLBACKS 1
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define IS_MAJORITY(set, of) (2 * COUNT((set) & (of)) > COUNT(of))
#define MIN(x, y) ((x) < (y) -> (x) : (y))

/* One membership change adds or removes the last node. Like etcd's, it is in force once applied. */
#define ALL_NODES (BIT(NODES) - 1)
#ifdef ADD_MEMBER
#define OLD_VOTERS (ALL_NODES >> 1)
#else
#define OLD_VOTERS ALL_NODES
#endif
#ifdef REMOVE_MEMBER
#define NEW_VOTERS (ALL_NODES >> 1)
#else
#define NEW_VOTERS ALL_NODES
#endif

/* One witness change replaces witness 0 by an extra one. It is in force once appended. */
#define OLD_WITNESSES (BIT(WITNESSES) - 1)
#define NEW_WITNESSES (OLD_WITNESSES << 1)
#define OLD_PHASE 0
#define JOINT_PHASE 1
#define NEW_PHASE 2

/*
 * An entry is one byte: its term, a bit that stands for different data from a second leadership
 * in that term, and the configuration that is current after it. Index 0 holds the initial state.
 */
#define TERM_OF(entry) ((entry) >> 4)
#define REPEATED_TERM_FLAG 8
#define NEW_VOTERS_FLAG 4
#define PHASE_OF(entry) ((entry) & 3)
#define CONFIGURATION_OF(entry) ((entry) & 7)
#define POSITION(term, index) (16 * (term) + (index))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Node {
	/* On disk. vote is 0, or the candidate plus 1. */
	byte term, vote, length, commit, compacted;
	byte log[MAX_LOG + 1];
	/* In memory. The reply sets belong to the campaign or to the read. */
	byte role, nodeReplies, witnessReplies;
	bool isReading;
	byte match[NODES], witnessMatch[WITNESSES + 1]
};

/* BACKUP is an earlier disk. STALE is an earlier process, whose requests are still in the network. */
#define BACKUP NODES
#define STALE (NODES + 1)
Node node[NODES + 2];
byte backupOwner = BACKUP, staleOwner;
byte witnessTerm[WITNESSES + 1], witnessPosition[WITNESSES + 1];

/* Known only to the checker. */
byte acknowledged[MAX_LOG + 1], acknowledgedLength, rollbackCount;
byte oldNodes, caughtUpNodes, forgottenTerm[NODES];
short ledTerms;

hidden byte i, j, voters, nodeSet, previous, isAllowed;
hidden int electionCount, commitCount;

#define ID(n) ((n) == STALE -> staleOwner : (n))
#define LAST_ENTRY(n) node[n].log[node[n].length]
#define LAST_POSITION(n) POSITION(TERM_OF(LAST_ENTRY(n)), node[n].length)
#define APPLIED_ENTRY(n) node[n].log[node[n].commit]
#define VOTERS(n) ((APPLIED_ENTRY(n) & NEW_VOTERS_FLAG) -> NEW_VOTERS : OLD_VOTERS)
#define IS_ESTABLISHED(n) (node[n].role == LEADER && TERM_OF(APPLIED_ENTRY(n)) == node[n].term)
#define IS_OWN_ENTRY(n, k) ((k) <= node[n].length && TERM_OF(node[n].log[k]) == node[n].term)
#define WHEN(condition) if :: (condition) ->
#define END :: else fi

inline becomeFollower(n) {
	node[n].role = FOLLOWER; node[n].nodeReplies = 0; node[n].witnessReplies = 0; node[n].isReading = false;
	for (i : 0 .. NODES - 1) { node[n].match[i] = 0 }
	for (i : 0 .. WITNESSES) { node[n].witnessMatch[i] = 0 }
}

inline raiseTerm(n, newTerm) {
	WHEN(newTerm > node[n].term) node[n].term = newTerm; node[n].vote = 0; becomeFollower(n) END
}

inline copyDisk(target, source) {
	node[target].term = node[source].term; node[target].vote = node[source].vote;
	node[target].length = node[source].length; node[target].commit = node[source].commit;
	node[target].compacted = node[source].compacted;
	for (i : 1 .. MAX_LOG) { node[target].log[i] = node[source].log[i] }
}

inline eraseDisk(n) {
	node[n].term = 0; node[n].vote = 0; node[n].length = 0; node[n].commit = 0; node[n].compacted = 0;
	for (i : 1 .. MAX_LOG) { node[n].log[i] = 0 }
}

/* Sets isAllowed to whether the replies are a wide quorum for node n. */
inline checkQuorum(n, nodes, witnesses) {
	voters = VOTERS(n);
	isAllowed = (nodes & voters) == voters || IS_MAJORITY(nodes, voters) &&
		(PHASE_OF(LAST_ENTRY(n)) == NEW_PHASE || IS_MAJORITY(witnesses, OLD_WITNESSES)) &&
		(PHASE_OF(LAST_ENTRY(n)) == OLD_PHASE || IS_MAJORITY(witnesses, NEW_WITNESSES))
}

/* PROPERTY 1: no node ever applies an entry that differs from the acknowledged one at its index. */
inline applyThrough(n, last) {
	WHEN(last > node[n].commit)
		node[n].commit = last;
		for (i : 1 .. node[n].commit) {
			WHEN(i > acknowledgedLength) acknowledged[i] = node[n].log[i]; acknowledgedLength = i; commitCount++ END;
			assert(acknowledged[i] == node[n].log[i])
		}
	END
}

/* ---- Elections ---- */

inline campaign(n) {
	WHEN(node[n].term < MAX_TERM && HAS(VOTERS(n), n))
		becomeFollower(n);
		node[n].term++; node[n].vote = n + 1; node[n].role = CANDIDATE; node[n].nodeReplies = BIT(n)
	END
}

/* A pre-vote changes nothing at its receivers. A rejection tells the sender a higher term. */
inline campaignAfterPreVote(n, receivers) {
	becomeFollower(n);
	nodeSet = BIT(n); voters = VOTERS(n);
	for (j : 0 .. NODES - 1) {
		WHEN(HAS(receivers, j))
			raiseTerm(n, node[j].term);
			WHEN(LAST_POSITION(n) >= LAST_POSITION(j)) nodeSet = nodeSet | BIT(j) END
		END
	}
	WHEN(IS_MAJORITY(nodeSet, voters)) campaign(n) END
}

inline requestVote(n, f) {
	raiseTerm(f, node[n].term);
	isAllowed = node[f].vote == 0;
#ifdef WITHOUT_SINGLE_VOTE
	isAllowed = isAllowed || node[f].vote == ID(n) + 1;
#endif
	WHEN(isAllowed && node[f].term == node[n].term && LAST_POSITION(n) >= LAST_POSITION(f))
		node[f].vote = ID(n) + 1; node[n].nodeReplies = node[n].nodeReplies | BIT(f)
	END
}

/* Votes for an earlier campaign in the same term arrive again. A fresh nonce makes this a no-op. */
inline replayVotes(n) {
#ifdef WITHOUT_NONCE
	for (j : 0 .. NODES - 1) {
		WHEN(node[j].term == node[n].term && node[j].vote == n + 1) node[n].nodeReplies = node[n].nodeReplies | BIT(j) END
	}
#endif
	skip
}

inline requestGrant(n, w) {
	voters = VOTERS(n);
	isAllowed = IS_MAJORITY(node[n].nodeReplies, voters);
#ifndef WITHOUT_GRANT_TERM
	isAllowed = isAllowed && node[n].term > witnessTerm[w];
#endif
#ifndef WITHOUT_GRANT_POSITION
	isAllowed = isAllowed && LAST_POSITION(n) >= witnessPosition[w];
#endif
	WHEN(isAllowed && node[n].term >= witnessTerm[w])
		witnessTerm[w] = node[n].term; node[n].witnessReplies = node[n].witnessReplies | BIT(w)
	END
}

inline takeOffice(n) {
#ifdef WITHOUT_WIDE_ELECTION
	checkQuorum(n, node[n].nodeReplies, 255);
#else
	checkQuorum(n, node[n].nodeReplies, node[n].witnessReplies);
#endif
	WHEN(isAllowed && node[n].length < MAX_LOG)
		becomeFollower(n);
		node[n].log[node[n].length + 1] =
			16 * node[n].term + HAS(ledTerms, node[n].term) * REPEATED_TERM_FLAG + CONFIGURATION_OF(LAST_ENTRY(n));
		node[n].length++; node[n].role = LEADER; ledTerms = ledTerms | BIT(node[n].term); electionCount++
	END
}

/* ---- Replication ---- */

inline propose(n, increment) {
	WHEN(node[n].length < MAX_LOG) node[n].log[node[n].length + 1] = LAST_ENTRY(n) + increment; node[n].length++ END
}

#define MAY_CHANGE(n) (IS_ESTABLISHED(n) && CONFIGURATION_OF(APPLIED_ENTRY(n)) == CONFIGURATION_OF(LAST_ENTRY(n)))

inline changeMembers(n) {
	WHEN(OLD_VOTERS != NEW_VOTERS && MAY_CHANGE(n) && !(LAST_ENTRY(n) & NEW_VOTERS_FLAG)) propose(n, NEW_VOTERS_FLAG) END
}

inline changeWitnesses(n) {
#ifdef WITHOUT_JOINT_CHANGE
	WHEN(MAY_CHANGE(n) && PHASE_OF(LAST_ENTRY(n)) != NEW_PHASE) propose(n, NEW_PHASE) END;
#elif defined(CHANGE_WITNESS)
	WHEN(MAY_CHANGE(n) && PHASE_OF(LAST_ENTRY(n)) != NEW_PHASE) propose(n, 1) END;
#endif
	skip
}

/* Sets isAllowed to whether follower f steps a message of leader n. Compacted terms are unknown. */
inline receiveFromLeader(n, f) {
	previous = node[n].match[f];
	isAllowed = node[n].term >= node[f].term && previous <= node[f].length;
#ifndef WITHOUT_MATCH_TERM
	isAllowed = isAllowed && (previous < node[f].compacted || TERM_OF(node[f].log[previous]) == TERM_OF(node[n].log[previous]));
#endif
	WHEN(isAllowed) raiseTerm(f, node[n].term); becomeFollower(f) END
}

/*
 * Sends the entries through last, after probing back to an entry whose term matches. If the leader
 * has compacted that entry, it sends its snapshot, which replaces the whole log and is applied.
 */
inline replicate(n, f, last) {
	receiveFromLeader(n, f);
	WHEN(isAllowed && last <= node[n].length && last > node[n].match[f] && last >= node[f].commit)
		previous = MIN(last, node[f].length);
		do
		:: previous > node[f].commit && TERM_OF(node[f].log[previous]) != TERM_OF(node[n].log[previous]) -> previous--
		:: else -> break
		od;
		/* The library panics on a conflict with a committed entry. */
		assert(TERM_OF(node[f].log[previous]) == TERM_OF(node[n].log[previous]));
		WHEN(previous >= node[n].compacted || last >= node[n].compacted)
			WHEN(previous < last)
				WHEN(previous < node[n].compacted) previous = 0; node[f].compacted = node[n].compacted END;
				for (i : previous + 1 .. MAX_LOG) { node[f].log[i] = (i <= last -> node[n].log[i] : 0) }
				node[f].length = last;
				applyThrough(f, node[f].compacted)
			END;
			node[n].match[f] = last;
			WHEN(HAS(oldNodes, f) && n != STALE && node[n].term > forgottenTerm[f] && last == node[n].length)
				caughtUpNodes = caughtUpNodes | BIT(f)
			END
		END
	END
}

inline sendHeartbeat(n, f) {
	receiveFromLeader(n, f);
	WHEN(isAllowed)
		previous = MIN(node[n].match[f], node[n].commit); applyThrough(f, previous);
		WHEN(node[n].isReading) node[n].nodeReplies = node[n].nodeReplies | BIT(f) END
	END
}

inline findHolders(n, k) {
	nodeSet = BIT(ID(n));
	for (i : 0 .. NODES - 1) { nodeSet = nodeSet | (node[n].match[i] >= k) << i }
}

/* Sends the position of entry k, or only the term if k is 0. */
inline sendPosition(n, w, k) {
	findHolders(n, k); voters = VOTERS(n);
	isAllowed = k == 0 || IS_OWN_ENTRY(n, k);
#ifndef WITHOUT_MAJORITY_FIRST
	isAllowed = isAllowed && IS_MAJORITY(nodeSet, voters);
#endif
#ifndef WITHOUT_WITNESS_TERM
	isAllowed = isAllowed && node[n].term >= witnessTerm[w];
#endif
	WHEN(isAllowed)
		WHEN(node[n].term > witnessTerm[w]) witnessTerm[w] = node[n].term END;
		WHEN(k > 0 && POSITION(node[n].term, k) > witnessPosition[w])
			witnessPosition[w] = POSITION(node[n].term, k);
			/* PROPERTY 3: without old disks, every majority has a log that the witnesses accept. */
			nodeSet = 0;
			for (i : 0 .. NODES - 1) { nodeSet = nodeSet | (LAST_POSITION(i) >= witnessPosition[w]) << i }
			isAllowed = IS_MAJORITY(nodeSet, voters);
			assert(rollbackCount > 0 || isAllowed)
		END;
		WHEN(k > node[n].witnessMatch[w]) node[n].witnessMatch[w] = k END;
		WHEN(node[n].isReading) node[n].witnessReplies = node[n].witnessReplies | BIT(w) END
	END
}

inline commitEntry(n, k) {
	findHolders(n, k);
	j = 0;
	for (i : 0 .. WITNESSES) { j = j | (node[n].witnessMatch[i] >= k) << i }
#ifdef WITHOUT_WIDE_COMMIT
	j = 255;
#endif
	checkQuorum(n, nodeSet, j);
	WHEN(isAllowed && IS_OWN_ENTRY(n, k))
		applyThrough(n, k);
		WHEN(!HAS(VOTERS(n), n)) becomeFollower(n) END
	END
}

/* ---- Reads. Only a read that is stale when it begins is modelled. ---- */

inline beginStaleRead(n) {
	WHEN(IS_ESTABLISHED(n) && !node[n].isReading && node[n].commit < acknowledgedLength)
		node[n].isReading = true; node[n].nodeReplies = BIT(n)
	END
}

/* PROPERTY 2: a stale read is never confirmed. */
inline confirmRead(n) {
#ifdef WITHOUT_WIDE_READ
	checkQuorum(n, node[n].nodeReplies, 255);
#else
	checkQuorum(n, node[n].nodeReplies, node[n].witnessReplies);
#endif
	assert(!(node[n].isReading && isAllowed))
}

/* ---- Faults ---- */

inline compactLog(n) { node[n].compacted = node[n].commit }

/* The commit index is not synced. */
inline crash(n) { becomeFollower(n); node[n].commit = node[n].compacted }

inline takeBackup(n) { copyDisk(BACKUP, n); backupOwner = n }

inline delayRequests(n) {
	copyDisk(STALE, n);
	staleOwner = n; node[STALE].role = node[n].role; node[STALE].nodeReplies = node[n].nodeReplies;
	for (i : 0 .. NODES - 1) { node[STALE].match[i] = node[n].match[i] }
}

/*
 * Restores the backup if it is node n's, and otherwise an empty disk. At most a minority of each
 * configuration is old. A node is old until it has caught up in a term above all that it forgot,
 * and no leader or candidate of those terms still runs.
 */
inline rollBack(n) {
	for (j : 0 .. NODES - 1) {
		isAllowed = HAS(caughtUpNodes, j);
		for (i : 0 .. NODES - 1) { isAllowed = isAllowed && (node[i].role == FOLLOWER || node[i].term > forgottenTerm[j]) }
		WHEN(isAllowed) oldNodes = oldNodes & ~BIT(j) END
	}
	nodeSet = ALL_NODES & ~(oldNodes | BIT(n));
	WHEN(IS_MAJORITY(nodeSet, OLD_VOTERS) && IS_MAJORITY(nodeSet, NEW_VOTERS))
		rollbackCount++; oldNodes = oldNodes | BIT(n); caughtUpNodes = caughtUpNodes & ~BIT(n);
		/* After the last rollback, recovery no longer matters; one value saves states. */
		j = (rollbackCount == MAX_ROLLBACKS -> MAX_TERM : node[n].term);
		WHEN(j > forgottenTerm[n]) forgottenTerm[n] = j END;
		becomeFollower(n);
		if
		:: backupOwner == n -> copyDisk(n, BACKUP)
		:: else -> eraseDisk(n)
		fi;
		WHEN(rollbackCount == MAX_ROLLBACKS) eraseDisk(BACKUP); backupOwner = BACKUP END
	END
}
