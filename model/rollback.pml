/*
 * Control on old disks: its state goes back to any earlier one, while a store keeps the view that it had. A router with
 * an empty disk then takes control's view. It must never be sure of a timestamp that the store places otherwise.
 *
 * Each scheme ends the one open partition, so a point's partition is the number of thresholds at or below its timestamp.
 */
#include "common.pml"

mtype = {
	ISSUE_UNHEARD,   /* control that has just started issues before it has heard from the store */
	IGNORE_NEWER,    /* it goes on although the store has reported a newer view */
	IGNORE_HORIZON   /* a view counts as newer only if it has more schemes */
};

#define TIMES 4
#define SCHEMES 2
#define CONTROL 0
#define BACKUP 1
#define STORE 2
#define ROUTER 3

typedef View { byte threshold[SCHEMES] = NEVER; byte version; byte horizon };
View view[4];
bool heard = true, behind;

#define place(n, t) ((view[n].threshold[0] <= (t)) + (view[n].threshold[1] <= (t)))
#define newer(a, b) (view[a].version > view[b].version || view[a].version == view[b].version && view[a].horizon > view[b].horizon)
#define mayIssue ((heard || weak(ISSUE_UNHEARD)) && (!behind || weak(IGNORE_NEWER)))

inline copy(to, from) {
	view[to].threshold[0] = view[from].threshold[0]; view[to].threshold[1] = view[from].threshold[1];
	view[to].version = view[from].version; view[to].horizon = view[from].horizon
}

active proctype world() {
	byte t;
	do
	:: atomic {
		pick(t, TIMES);
		if
		:: mayIssue -> view[CONTROL].horizon = larger(view[CONTROL].horizon, t)
		:: mayIssue && view[CONTROL].version < SCHEMES && t >= view[CONTROL].horizon &&
		   (view[CONTROL].version == 0 || t > view[CONTROL].threshold[0]) ->
			view[CONTROL].threshold[view[CONTROL].version] = t; view[CONTROL].version++
		:: newer(CONTROL, STORE) -> copy(STORE, CONTROL)
		:: !newer(CONTROL, STORE) -> copy(BACKUP, CONTROL)
		:: copy(CONTROL, BACKUP); copy(ROUTER, CONTROL); heard = false; behind = false
		:: copy(ROUTER, CONTROL)
		:: !heard -> heard = true;
			behind = (weak(IGNORE_HORIZON) -> view[STORE].version > view[CONTROL].version : newer(STORE, CONTROL))
		:: behind -> copy(CONTROL, STORE); behind = false
		fi;
		assert(t >= view[ROUTER].horizon || t >= view[STORE].horizon || place(ROUTER, t) == place(STORE, t));
		t = 0
	}
	od
}
