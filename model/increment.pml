/*
 * Incremental backups of one path (listing.CompareBuckets and migrate.DirectoryExporter), beside its writes.
 * The members are those of the group in which a read quorum meets a write quorum, scaled down so that the two
 * still share 2 members. Member 0 may lie. Ballots count from 1. A read is linearizable, and a member that
 * answers has caught up, which register.pml and restart.pml check.
 *
 * Assertion: a finished backup holds each write that was acknowledged or read before its start, or a later one.
 *
 * seeded-bug: NO_WITNESS        the report of one member enters the index
 * seeded-bug: WITNESSED_PATHS   only a path that two members name is read
 * seeded-bug: NO_UNFINISHED     a member omits a proposal that it has accepted
 * seeded-bug: INDEX_AFTER_READ  the index takes the commits that the members have after the read
 * seeded-bug: INDEX_SKIPPED     the commits of an unreadable path enter the index
 */
#define MEMBER_COUNT 4
#define WRITE_COUNT 2
#define BACKUP_COUNT 3

byte acceptedBallots[MEMBER_COUNT], committedBallots[MEMBER_COUNT];
/* A write quorum has accepted chosenBallot, and a client was told of exposedBallot. */
byte chosenBallot, exposedBallot;

/* Each write quorum has the liar, and lacks one honest member. */
active proctype Writer() {
	byte ballot, absentMember, member;
	for (ballot : 1 .. WRITE_COUNT) {
		atomic {
			select(absentMember : 1 .. MEMBER_COUNT - 1);
			for (member : 1 .. MEMBER_COUNT - 1) {
				acceptedBallots[member] = (member == absentMember -> acceptedBallots[member] : ballot)
			}
			chosenBallot = ballot
		}
		if
		:: exposedBallot = ballot /* A read returns the write before its commit. */
		:: skip
		fi;
		for (member : 1 .. MEMBER_COUNT - 1) {
			committedBallots[member] = (member == absentMember -> committedBallots[member] : ballot)
		}
		exposedBallot = ballot
	}
}

active proctype Exporter() {
	bool isKnown[WRITE_COUNT + 1], isUnfinished, isSkipped;
	byte reportCounts[WRITE_COUNT + 1];
	byte backup, storedBallot, requiredBallot, absentMember, member, ballot, namingCount;
	isKnown[0] = true;
	for (backup : 1 .. BACKUP_COUNT) {
		atomic { requiredBallot = exposedBallot; select(absentMember : 0 .. MEMBER_COUNT - 1) }
		for (member : 0 .. MEMBER_COUNT - 1) {
			atomic {
				if
				:: member == absentMember -> ballot = 0
				:: member != absentMember && member == 0 -> select(ballot : 0 .. WRITE_COUNT)
				:: else ->
					ballot = committedBallots[member];
#ifndef NO_UNFINISHED
					isUnfinished = acceptedBallots[member] > ballot
#endif
				fi;
				namingCount = namingCount + (isUnfinished || !isKnown[ballot]);
				reportCounts[ballot]++;
				ballot = 0; isUnfinished = false
			}
		}
		atomic {
			if
#ifdef WITNESSED_PATHS
			:: namingCount < 2
#else
			:: namingCount == 0
#endif
			:: else ->
				if
				:: storedBallot = chosenBallot; exposedBallot = chosenBallot
				:: isSkipped = true /* The backup names the path as unreadable. */
				fi
			fi;
			assert(isSkipped || storedBallot >= requiredBallot)
		}
		atomic {
#ifdef INDEX_AFTER_READ
			reportCounts[committedBallots[1]] = 2;
#endif
#ifdef INDEX_SKIPPED
			isSkipped = false;
#endif
			for (ballot : 1 .. WRITE_COUNT) {
#ifdef NO_WITNESS
				isKnown[ballot] = isKnown[ballot] || !isSkipped && reportCounts[ballot] >= 1;
#else
				isKnown[ballot] = isKnown[ballot] || !isSkipped && reportCounts[ballot] >= 2;
#endif
				reportCounts[ballot] = 0
			}
			reportCounts[0] = 0; namingCount = 0; isSkipped = false; ballot = 0
		}
	}
}
