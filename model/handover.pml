/*
 * The cold handover: commit an intent, upload an object, commit that its time is cold, and drop the hot blocks.
 *
 * Two uploaders stand for an old leader and a new one, and either may pause between any two steps. An intent may
 * be aborted and its object swept at any time. One span of time is handed over, late points arrive until it is
 * closed, and a reader must count each of them exactly once.
 */
#include "common.pml"

mtype = {
	OPEN_TIME,             /* time goes cold before the floor has closed it */
	NAME_REUSED,           /* a new intent takes the name of an aborted one */
	COMMIT_UNVERIFIED,     /* the handover commits although the upload failed */
	COMMIT_WITHOUT_INTENT, /* the handover commits although its intent was aborted */
	SWEEP_WITHOUT_ABORT,   /* an object is swept because it looks abandoned */
	DROP_BEFORE_COMMIT,    /* hot blocks are dropped once the upload is done */
	DROP_UNDER_READER,     /* hot blocks are dropped while a reader holds them */
	TWO_SNAPSHOTS          /* a reader takes the boundary and the blocks at different moments */
};

#define INTENTS 3
#define POINTS 2

/* The group's committed state. */
byte acknowledged, intent = NEVER, intents, coldIn = NEVER;
bool closed, aborted[INTENTS];

/* How many points the replica's blocks and each object hold. */
byte hot, object[INTENTS];
bool holding; /* the reader holds the hot blocks */

active proctype writer() {
	do
	:: atomic { !closed && acknowledged < POINTS -> acknowledged++; hot++ }
	:: closed = true; break
	od
}

active [2] proctype uploader() {
	byte name, count;
end:	do
	:: atomic {
			(closed || weak(OPEN_TIME)) && intent == NEVER && coldIn == NEVER && intents < INTENTS ->
			name = (weak(NAME_REUSED) -> 0 : intents); intent = name; intents++
		}
		count = hot;
		if
		:: object[name] = count
		:: !weak(COMMIT_UNVERIFIED) -> goto end
		:: weak(COMMIT_UNVERIFIED)
		fi;
		hot = (weak(DROP_BEFORE_COMMIT) && !holding -> 0 : hot);
		atomic {
			if
			:: intent == name || coldIn == NEVER && weak(COMMIT_WITHOUT_INTENT) -> coldIn = name; intent = NEVER
			:: else
			fi
		}
	od
}

active proctype aborter() {
end:	do
	:: atomic { intent != NEVER -> aborted[intent] = true; intent = NEVER }
	od
}

/* The decision to sweep and the deletion are separate steps, as the request may be slow. */
active proctype sweeper() {
	byte name;
	do
	:: pick(name, INTENTS);
		if
		:: aborted[name] || name != coldIn && weak(SWEEP_WITHOUT_ABORT) -> object[name] = 0
		:: else
		fi
	od
}

active proctype dropper() {
end:	atomic { coldIn != NEVER && (!holding || weak(DROP_UNDER_READER)) -> hot = 0 }
}

active proctype reader() {
	byte before, from, found;
	before = acknowledged;
	atomic { from = coldIn; holding = from == NEVER && !weak(TWO_SNAPSHOTS) }
	holding = from == NEVER;
	found = (from == NEVER -> hot : object[from]);
	holding = false;
	assert(before <= found && found <= acknowledged)
}
