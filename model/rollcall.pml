/*
 * A recovery gives up a store that may still work beyond a cut. The store may pause, restart or lose the bucket at any step.
 * Once the recovered side has taken a write, the store must give no answer without a flag. And it must not be dismissed after it has answered the call.
 */
#include "common.pml"

mtype = {
	NO_WAIT,             /* the recovery decides as soon as it has put its call */
	LAST_FINDING_STANDS, /* a store that has once found no call never flags */
	COUNT_FROM_END,      /* a look counts from when it ends */
	TRUST_UNANSWERED,    /* a look counts though the store could not put its answer */
	PLAIN_PUT            /* a verdict replaces the one that is there */
};

#define TERM 3
#define END 8
#define WORKS 1
#define DISMISSED 2

byte time, calledAt = NEVER, verdict;
bool recovered, answered;

/* The store. */
byte trustedUntil, lookBegan = NEVER;
bool listed, sawCall, stopped;

inline decide(v) {
	if
	:: verdict == 0 || weak(PLAIN_PUT) -> verdict = v
	:: else
	fi
}

inline endLook(good) {
	if
	:: good -> trustedUntil = (weak(COUNT_FROM_END) -> time : lookBegan) + TERM
	:: else
	fi;
	lookBegan = NEVER; listed = false; sawCall = false
}

active proctype world() {
end:	do
	:: atomic {
		if
		:: time < END -> time++
		:: calledAt == NEVER -> calledAt = time
		:: calledAt != NEVER && (time >= calledAt + TERM || weak(NO_WAIT)) -> decide(DISMISSED); recovered = (verdict == DISMISSED)
		:: lookBegan == NEVER -> lookBegan = time
		:: lookBegan != NEVER && !listed -> listed = true; sawCall = (calledAt != NEVER)
		:: listed && !sawCall -> endLook(true)
		:: sawCall -> decide(WORKS); answered = (verdict == WORKS); stopped = !answered; endLook(answered)
		:: lookBegan != NEVER -> endLook(weak(TRUST_UNANSWERED) && sawCall)
		:: trustedUntil = 0; stopped = false; endLook(false) /* a restart */
		fi;
		assert(!recovered || stopped || time >= trustedUntil && !(weak(LAST_FINDING_STANDS) && trustedUntil > 0));
		assert(!recovered || !answered)
	}
	od
}
