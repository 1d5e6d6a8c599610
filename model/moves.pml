/*
 * Notes of fences, while the cold store moves from bucket to bucket. deposits.pml has the rest of the rule.
 *
 * One store may go back, again and again, to any disk that it has had. It gives a fence alone, and its peer never hears of the scheme.
 * Any bucket may be away for any time, so no step has to happen. A view's revision is the number of its bucket, until the scheme.
 */
#include "common.pml"

mtype = {
	ALONE_AT_ONCE,      /* a fence stands alone though some move is known neither to the former bucket nor to every node */
	ONLY_THE_LAST_MOVE, /* control forgets a move that it has yet to make known, when the next one comes */
	NO_DEPARTURE,       /* the former bucket takes the move's entry, and no note that a store would look at */
	ANY_LOOK,           /* a store's look counts for a view that names another bucket */
	PROOF_OUTLASTS,     /* a pledge that notes have proved counts in a view with a later move */
	DEPOSIT_OUTLASTS    /* so does one that was proved by a deposit, which notes had proved */
};

#define BUCKETS 3

/* Control: the current bucket, and the former ones that some disk could still take for it. */
byte current;
bool unknown[BUCKETS], ended;

/* Each bucket: whether it has a note that the cluster has left, or one of the fence. */
bool left[BUCKETS], noted[BUCKETS];

/* The old store: its view, and the bucket in which it has found no note since its start. Its deposit has the view that proved it. */
byte held, looked = NEVER, deposit = NEVER;
bool knowsFence;

/* The view on the peer's disk. An observer needs the peer's pledge, so its own view is at least as new. */
byte peer;

#define byNotes (looked == held || looked != NEVER && weak(ANY_LOOK))
#define byDeposit (deposit != NEVER && (deposit >= held || weak(DEPOSIT_OUTLASTS)))
#define counts (held >= peer || weak(PROOF_OUTLASTS))

active proctype world() {
	byte b;
end:	do
	:: atomic {
		pick(b, BUCKETS);
		if
		:: !ended && current < BUCKETS - 1 ->
			unknown[0] = unknown[0] && !weak(ONLY_THE_LAST_MOVE);
			unknown[current] = true; current++
		:: b < current -> left[b] = !weak(NO_DEPARTURE); unknown[b] = false
		:: b < peer && b < held -> unknown[b] = false
		:: peer < b && b <= current -> peer = b
		:: held < b && b <= current -> held = b
		/* A store that fences alone has withdrawn its deposits. */
		:: !ended && held == current && (!unknown[0] && !unknown[1] || weak(ALONE_AT_ONCE)) ->
			noted[current] = true; knowsFence = true; deposit = NEVER; ended = true
		:: b <= held -> held = b; looked = NEVER; knowsFence = false
		:: !left[held] && !noted[held] -> looked = held
		:: byNotes && !knowsFence -> deposit = held
		:: else
		fi;
		/* No point is misplaced. */
		assert(!(ended && !knowsFence && (byNotes || byDeposit) && counts));
		b = 0
	}
	od
}
