/*
 * The catalog: a leader builds a block from two others, a majority fetches it, and an edit puts it in their place.
 * A handover of the first of the two runs beside that.
 *
 * Three replicas apply the catalog at their own pace. The lead may pass at any moment, a replica may restart and so
 * forget a block that it does not read yet, and one disk may die. A set of points is a mask: 1 is the first
 * block's, and 2 the second's.
 */
#include "common.pml"

mtype = {
	DROP_AT_COMMIT,      /* a replica drops the inputs when it applies the edit, whether or not it has the output */
	COMMIT_ALONE,        /* the edit commits before a majority holds the output */
	DEAD_INPUTS,         /* an edit takes effect although one of its inputs has been replaced */
	UNCOUNTED,           /* an output's points are not held against those of its inputs */
	HANDOVER_OMITS_FILE, /* a handover removes a block that it did not name */
	INTENT_OUTLIVES_TERM /* an edit takes effect after another leader has let its files go */
};

#define REPLICAS 3
#define FIRST 1
#define SECOND 2
#define BOTH 3

/* The committed catalog: whether the merged block is live, which of its inputs are, and the cold points. */
bool merged, intent, restarted;
byte inputs = BOTH, cold;
byte output; /* the points of the merged block */

/* What each replica reads from, and whether it has the merged block on its disk. */
byte own[REPLICAS] = BOTH;
bool has[REPLICAS], reads[REPLICAS], dead[REPLICAS];

#define holders (has[0] + has[1] + has[2])
#define living(i) (has[i] && !dead[i])
#define hot(i) ((own[i] | (reads[i] -> output : 0)) & ~cold)

/* Replica 0 leads, until the lead passes. Its build may lose the second block's points. */
active proctype merger() {
end:	atomic {
		inputs == BOTH && !dead[0] -> intent = true; has[0] = true;
		if
		:: output = BOTH
		:: output = FIRST
		fi
	}
end_wait:
	2 * holders > REPLICAS || weak(COMMIT_ALONE);
	atomic {
		if
		:: (intent || weak(INTENT_OUTLIVES_TERM)) && (inputs == BOTH || weak(DEAD_INPUTS)) && (output == BOTH || weak(UNCOUNTED)) ->
			/* Each point is in one file of the catalog. */
			assert((output & cold) == 0);
			merged = true; inputs = 0
		:: else
		fi;
		intent = false
	}
}

active proctype elector() {
end:	intent -> intent = false
}

/* It reads the first block, and its edit makes cold whatever the blocks that it removes had. */
active proctype uploader() {
	byte uploaded;
end:	atomic { inputs & FIRST -> uploaded = FIRST }
	atomic {
		if
		:: inputs & FIRST -> inputs = inputs & ~FIRST; cold = FIRST
		:: merged && weak(HANDOVER_OMITS_FILE) -> merged = false; cold = BOTH
		:: else -> uploaded = 0
		fi;
		assert(cold == uploaded)
	}
}

active [REPLICAS] proctype replica() {
	byte i = _pid - 3;
end:	do
	:: atomic { !dead[i] && !has[i] && (intent || merged) && (living(0) || living(1) || living(2)) -> has[i] = true }
	:: atomic { !dead[i] && has[i] && !reads[i] && !intent && !merged -> has[i] = false }
	:: atomic { !dead[i] && merged && own[i] && (has[i] || weak(DROP_AT_COMMIT)) -> own[i] = 0; reads[i] = has[i] }
	:: atomic { !dead[i] && has[i] && !reads[i] && !restarted -> has[i] = false; restarted = true }
	:: atomic { !dead[0] && !dead[1] && !dead[2] -> dead[i] = true }
	/* A leader makes a committed block again from what it still reads. */
	:: atomic { !dead[i] && merged && own[i] == BOTH && !has[i] -> has[i] = true }
	od
}

active proctype observer() {
	byte i;
	atomic {
		pick(i, REPLICAS);
		/* Every replica reads each point, and only a restart makes a committed block need building again. */
		assert(dead[i] || (hot(i) | cold) == BOTH);
		assert(!merged || restarted || living(0) || living(1) || living(2))
	}
}
