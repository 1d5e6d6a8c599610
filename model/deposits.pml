/*
 * Deposits: pledges stay true when one store comes back on an old copy of its disk. pledges.pml has the rest of the
 * rule, and explains the threshold T and the observer.
 *
 * Stores 0 to 2 found the group, and store 3 may replace store 2. Any one of them is the old one: it may go back, again
 * and again, to before all that it has said. Only its deposits are modelled. The others forget nothing, so their fences may
 * always stand alone. Their restarts, which lose at most deposits and pledges, are left out. So are deposits that the old disk
 * brings back, since they prove only stores that have forgotten nothing.
 *
 * A write needs the pledges that the group's leader has gathered itself, so the observer is a store. A read can miss
 * a point only with pledges from after the scheme, and those would allow a write too.
 */
#include "common.pml"

mtype = {
	PLEDGE_UNPROVEN,     /* a store that has just started pledges at once */
	CONFIRM_AT_ONCE,     /* it takes control's view as proof while control may still use one of its fences */
	ALONE_UNNOTED,       /* a store gives a fence alone before the cold store has its note */
	ALWAYS_ALONE,        /* one fence is always enough */
	ALONE_AFTER_START,   /* a store that has just started takes its deposits for withdrawn */
	DEPOSIT_IS_EMPTY,    /* a deposit proves a store, and gives it back no fence */
	IGNORE_USED,         /* a store fences alone below a pledge of its own that it has forgotten */
	IGNORE_LEAVER,       /* it fences alone while a member that is leaving holds its deposit */
	STALE_PROOF,         /* a proof by deposits counts although the group has changed since the view in which it was made */
	WITHDRAWAL_LASTS,    /* a store that control has marked down fences alone without withdrawing again */
	DOWN_FOR_ANY_VIEW,   /* a peer's word that the store is down counts for a view older than the peer's */
	ONE_VOUCHER          /* one older member's report lets a new member fence */
};

#define STORES 4
#define LEAVER 2
#define JOINER 3

/* Control. Revision 1 adds the joiner, and a later one has the scheme. */
byte revision, schemeAt = NEVER, addedAt = NEVER;
bool removed, joinerMayFence;
/* Answers on their way to control, which drops the fences when it renews the horizon. A bit stands for a store. */
byte fences, vouchers;
bool alone;

/* Each store's disk: whether it has pledged past T, the revision that it holds, and whether it has fenced at T. */
bool high[STORES], fenced[STORES];
byte held[STORES];

/* The old store and its memory. */
byte old;
bool confirmed = true, withdrawn[STORES]; /* and the peer had used no pledge past T */
/*
 * Its deposits, in the memory of its peers. Each proves it for no view (0), for the first (1) or for all (2). One with a fence,
 * or a revision beyond the observer's view, could only hold the observer back, and so counts as none.
 */
byte boxed[STORES];

/* The cold store has a note that the old store may have fenced alone. Since its start, that store has looked and found none. */
bool noted, foundNone;

/* The observer. */
byte view, leader;
bool supported[STORES], acted;

hidden byte i, missing;

#define undecided (schemeAt == NEVER)
#define staying(s, r) ((s) < LEAVER || ((s) == JOINER) == (addedAt <= (r)))
#define asked(s) ((s) != (view == 0 -> JOINER : LEAVER))
#define listed(s) (staying(s, revision) || (s) == LEAVER && !removed)
#define bit(s) (1 << (s))
#define several(bits) (((bits) & ((bits) - 1)) != 0)
#define vouchedBy(s) (boxed[s] > (held[old] >= addedAt) && staying(s, held[old]))
#define scope (confirmed || foundNone || held[old] > 0 || weak(STALE_PROOF) -> 2 : 1)
#define proven (confirmed || foundNone || vouchedBy(0) || vouchedBy(1) || vouchedBy(2) || vouchedBy(3) || weak(PLEDGE_UNPROVEN))
#define allows(s) ((s) == old || !listed(s) || weak(IGNORE_LEAVER) && !staying(s, revision) || withdrawn[s])
#define mayFenceAlone(s) ((s) != old || weak(ALWAYS_ALONE) || allows(0) && allows(1) && allows(2) && allows(3))

inline pledge(s) {
	if
	:: held[s] <= view && !fenced[s] && (s != old || proven && scope > view) ->
		supported[s] = true; high[s] = high[s] || undecided
	:: else
	fi
}

inline goBack() {
	high[old] = false; fenced[old] = false; held[old] = 0; confirmed = false; foundNone = false;
	for (i : 0 .. STORES - 1) {
		supported[i] = supported[i] && old != leader;
		withdrawn[i] = weak(ALONE_AFTER_START)
	}
}

/* The old store calls peer s. */
inline visit(s) {
	if
	:: proven ->
		withdrawn[s] = false;
		boxed[s] = (fenced[old] && !weak(DEPOSIT_IS_EMPTY) || held[old] > view -> 0 : scope)
	:: confirmed && undecided ->
		withdrawn[s] = !high[s] && (s != leader || !supported[old]) || weak(IGNORE_USED);
		boxed[s] = 0
	:: else
	fi
}

/*
 * Control marks the old store down. Any peer may then show a deposit in its name, until the store withdraws again. A withdrawal
 * at a peer that has not seen the store come back changes nothing, and so is left out.
 */
inline markDown() {
	for (i : 0 .. STORES - 1) {
		withdrawn[i] = withdrawn[i] && weak(WITHDRAWAL_LASTS);
		if
		:: i != old && (revision <= view || weak(DOWN_FOR_ANY_VIEW)) -> boxed[i] = (revision >= addedAt || boxed[i] == 2 -> 2 : 1)
		:: else
		fi
	}
}

inline store(s) {
	if
	:: asked(s) -> pledge(s)
	/* A fence from any other store that the observer asks would only hold that back. */
	:: undecided && !high[s] && staying(s, revision) && (s == old || !asked(s)) && (s != JOINER || joinerMayFence) ->
		fenced[s] = (s == old); fences = fences | bit(s); alone = alone || mayFenceAlone(s);
		noted = noted || s == old && mayFenceAlone(s) && !weak(ALONE_UNNOTED)
	:: held[s] == 0 && addedAt != NEVER -> held[s] = 1
	/* A report of a pledge past T leaves the joiner unable to fence at T. */
	:: undecided && s != JOINER && held[s] >= addedAt && !joinerMayFence && !high[s] ->
		vouchers = vouchers | bit(s);
		if
		:: several(vouchers) || weak(ONE_VOUCHER) -> joinerMayFence = true; vouchers = 0
		:: else
		fi
	:: s != old -> visit(s)
	:: else
	fi
}

inline check() {
	missing = 0;
	for (i : 0 .. STORES - 1) { missing = missing + (asked(i) && !supported[i]) }
	acted = acted || missing == 0 && (view == 0 || addedAt != NEVER);
	/* No point is misplaced, and no read misses one. */
	assert(!(acted && !undecided && view < schemeAt))
}

active proctype world() {
	byte s;
	atomic {
		pick(old, STORES - 1); old++; /* stores 0 and 1 are alike */
		pick(view, 2); pick(leader, STORES - 1);
		leader = (view == 1 && leader == LEAVER -> JOINER : leader)
	}
	do
	:: atomic {
		if
		:: pick(s, STORES);
			if
			:: s != JOINER || addedAt != NEVER -> store(s)
			:: else
			fi
		:: goBack()
		:: !confirmed && !noted -> foundNone = true
		:: fences == 0 -> markDown()
		:: !confirmed && (fences == 0 || weak(CONFIRM_AT_ONCE)) -> confirmed = true; held[old] = revision
		:: fences != 0 -> fences = 0; alone = false
		:: undecided && revision == 0 && fences == 0 -> revision++; addedAt = revision
		:: joinerMayFence && !removed -> removed = true
		:: undecided && (alone || several(fences)) ->
			revision++; schemeAt = revision; fences = 0; alone = false;
			/* What only fences depend on no longer matters. */
			vouchers = 0; joinerMayFence = false; removed = false;
			for (i : 0 .. STORES - 1) { high[i] = false; withdrawn[i] = false }
		fi;
		d_step { check(); s = 0 }
	}
	od
}
