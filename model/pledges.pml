/*
 * Pledges: a group's members promise that no partition of theirs ends below some time, so that writes and reads
 * go on while control is away, and control ends a partition with the consent of any one of them.
 *
 * One partition lives on one group, and one scheme may end it. Members are replaced, and every
 * message may be late or lost. No step reads a clock.
 *
 * The rule only ever compares times, so the model fixes the scheme's threshold T in advance and keeps three times:
 * below T, T and above T. Steps that can only hold others back are left out: fences that control does not use,
 * and pledges that the observer cannot use. A store that forgot is one that takes no more steps.
 *
 * The observer stands for every router and group leader. It either writes a point stamped T, or reads one past its
 * bound. It may hold any view that ever existed and any pledges that were ever given, so it picks its view first,
 * and then needs one bit for each store: whether that store has given a pledge that supports it.
 */
#include "common.pml"

mtype = {
	BELOW_HORIZON,       /* control commits a threshold below its horizon */
	LATER_THRESHOLD,     /* control commits a later threshold than the one that was fenced */
	FENCE_BELOW_PROMISE, /* a store fences below its promise */
	FENCE_REPLACES,      /* a store keeps only the last fence on a partition */
	DROP_AT_HORIZON,     /* a store drops a fence when the horizon reaches it, not when it passes it */
	REVISION_NOT_SYNCED, /* a store that restarts falls back to an older revision than it reported */
	DISK_KEEPS_ID,       /* a store that forgot still counts as the member */
	IGNORE_REVISION,     /* a pledge counts for a holder of an older view */
	WRITE_IGNORES_FENCE,
	READ_IGNORES_FENCE,
	READ_OLD_PLEDGE,     /* a read past the bound uses a pledge from before it began */
	ALL_BUT_ONE,         /* the pledges of all the staying members but one are enough */
	LEAVER_FENCES,       /* control does not check at commit that the witness is still staying */
	NEWCOMER_FENCES,     /* a new member may fence at once */
	EARLY_REPORT,        /* a member vouches for a new one before it holds the revision that added it */
	LEAVER_VOUCHES,      /* a member that was leaving before the new one was added vouches for it */
	NO_INHERITANCE       /* FencesFrom is the voucher's promise alone */
};

#ifndef FOUNDERS
#define FOUNDERS 2
#endif
#ifndef STORES
#define STORES 4
#endif
#define T 1

/* Control's committed state. A view is named by its revision. */
byte revision, horizon = T;
byte addedAt[STORES] = NEVER, leftAt[STORES] = NEVER, witnessFrom[STORES] = NEVER;
byte members = FOUNDERS;
byte schemeAt = NEVER, horizonAtScheme;

/* Each store's disk. A store has at most one fence that matters. */
byte promise[STORES], held[STORES], fenced[STORES] = NEVER;

/* Answers on their way to control, which may use them at any later time. */
byte fenceFrom = NEVER;
byte reportFrom = NEVER, reportHeld, reportPromise;

/* The observer. */
byte view;
bool reads, supported[STORES], began, missable;

hidden byte i, missing, sure;

#define undecided (schemeAt == NEVER)
#define staying(s, r) (addedAt[s] <= (r) && (r) < leftAt[s])
/* A horizon counts only for a holder of the schemes that it names. */
#define horizonOf(r) ((!undecided && (r) < schemeAt) -> horizonAtScheme : horizon)

/* A store raises its promise, and answers with it, its revision and its fences. */
inline pledge(s) {
	if
	:: held[s] > view && !weak(IGNORE_REVISION)
	:: else ->
		if
		:: !reads && (T < fenced[s] || weak(WRITE_IGNORES_FENCE)) ->
			supported[s] = true; promise[s] = T + 1
		:: reads && (began || weak(READ_OLD_PLEDGE)) && (fenced[s] == NEVER || weak(READ_IGNORES_FENCE)) ->
			supported[s] = true
		:: else
		fi
	fi
}

/* A store takes view r, and drops its fence if the view's horizon is above it. */
inline learn(s, r) {
	if
	:: r >= held[s] && r <= revision ->
		held[s] = r;
		fenced[s] = (horizonOf(r) + weak(DROP_AT_HORIZON) > fenced[s] -> NEVER : fenced[s])
	:: else
	fi
}

inline store(s) {
	if
	:: staying(s, view) -> pledge(s)
	:: undecided && fenceFrom == NEVER && (T >= promise[s] || weak(FENCE_BELOW_PROMISE)) ->
		fenceFrom = s; fenced[s] = T - weak(LATER_THRESHOLD)
	:: pick(x, STORES - FOUNDERS + 2); learn(s, x)
	:: undecided && (held[s] > 0 || weak(EARLY_REPORT)) ->
		reportFrom = s; reportHeld = held[s]; reportPromise = promise[s]
	:: weak(DISK_KEEPS_ID) -> promise[s] = 0; held[s] = 0; fenced[s] = NEVER
	:: weak(REVISION_NOT_SYNCED) -> held[s] = 0
	:: weak(FENCE_REPLACES) && fenced[s] != NEVER -> fenced[s] = T + 1
	fi
}

/* Control gives a new member its FencesFrom. The member that it replaces may vouch for it too. */
inline admit(s) {
	if
	:: (addedAt[s] != NEVER && witnessFrom[s] == NEVER && witnessFrom[reportFrom] != NEVER &&
	    (reportHeld >= addedAt[s] || weak(EARLY_REPORT)) &&
	    (leftAt[reportFrom] >= addedAt[s] || weak(LEAVER_VOUCHES))) ->
		witnessFrom[s] = larger(reportPromise, (weak(NO_INHERITANCE) -> 0 : witnessFrom[reportFrom]));
		reportFrom = NEVER; reportHeld = 0; reportPromise = 0
	:: else
	fi
}

inline commit() {
	if
	:: ((T >= horizon || weak(BELOW_HORIZON)) &&
	    (staying(fenceFrom, revision) || weak(LEAVER_FENCES)) &&
	    (witnessFrom[fenceFrom] <= T || weak(NEWCOMER_FENCES))) ->
		revision++; schemeAt = revision; horizonAtScheme = horizon;
		fenceFrom = NEVER; reportFrom = NEVER; reportHeld = 0; reportPromise = 0
	:: else
	fi
}

/* Whatever the rule lets the observer conclude must be true. A view that holds the scheme is right anyway. */
inline check() {
	missing = 0;
	for (i : 0 .. STORES - 1) { missing = missing + (staying(i, view) && !supported[i]) }
	sure = !undecided && view < schemeAt && (missing <= weak(ALL_BUT_ONE) || T < horizonOf(view));
	assert(!(sure && !reads));  /* no accepted point is misplaced */
	assert(!(sure && missable)) /* no read misses an acknowledged point */
}

active proctype world() {
	byte s, x;
	atomic {
		for (s : 0 .. FOUNDERS - 1) { addedAt[s] = 0; witnessFrom[s] = 0 }
		pick(view, STORES - FOUNDERS + 1);
		pick(reads, 2);
		s = 0
	}
	do
	:: atomic {
		if
		:: pick(s, STORES);
			if
			:: addedAt[s] != NEVER -> store(s)
			:: undecided && reportFrom != NEVER -> admit(s)
			:: undecided && members < STORES && staying(s, revision) ->
				revision++; leftAt[s] = revision; addedAt[members] = revision; members++
			:: else
			fi
		:: horizon <= T -> horizon++
		:: undecided && fenceFrom != NEVER -> commit()
		/* A point at T may have been acknowledged in the next partition before the read begins. */
		:: reads && !began -> began = true; missable = !undecided
		fi;
		d_step { check(); s = 0; x = 0 }
	}
	od
}
