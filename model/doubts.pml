/*
 * One write on three members that are all in sync. At any moment some restart, and any of those but the third may be on a disk from before
 * the write. The other two go on, and the third returns at some time. A read must have an acknowledged write, or a doubt.
 */
#include "common.pml"

mtype = {
	END_WHEN_HEARD,  /* the doubt ends once the third follows the leader, before its tail is salvaged */
	ONLY_THIS_TERM,  /* the next leader, whose voters have not restarted again, has no doubt */
	DROP_CLASH,      /* a tail that cannot be stored is dropped */
	DOUBTS_READ_LAST /* a read takes the points first, and then the doubts */
};

#define THIRD 2

bool logged[3], restarted[3], answered;
bool served, blocked, follows, tail, unverified, disputed;

active proctype world() {
	byte i;
	do
	:: pick(i, 3); logged[i] = true
	:: logged[0] && logged[1] && logged[2] -> answered = true
	:: break
	od;
	do
	:: pick(i, 3); restarted[i] = true
	:: pick(i, 2); restarted[i] = true; logged[i] = false
	:: break
	od;
	served = logged[0] || logged[1];
	unverified = restarted[0] && restarted[1];
	run reader();
end:	do
	:: !served -> blocked = true /* another value is stored, or the time goes cold */
	:: atomic { !follows -> follows = true; tail = logged[THIRD] && !served }
	:: tail ->
		if
		:: blocked -> disputed = !weak(DROP_CLASH)
		:: else -> served = true
		fi;
		tail = false
	:: follows && (!tail || weak(END_WHEN_HEARD)) -> unverified = false
	:: weak(ONLY_THIS_TERM) -> unverified = false
	od
}

proctype reader() {
	bool whole, doubted;
	if
	:: weak(DOUBTS_READ_LAST) -> whole = served; doubted = unverified || disputed
	:: else -> doubted = unverified || disputed; whole = served
	fi;
	assert(!answered || whole || doubted);
	assert(!disputed || !served)
}
