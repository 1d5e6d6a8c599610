/*
 * One write on three members that are all in sync. At any moment all lose power, and up to two disks go back to before the write.
 * Two members without it then go on, and the third returns. It must declare a loss if the write was acknowledged, and none if no
 * more than one disk went back.
 */
#include "common.pml"

mtype = {
	ANSWER_AT_COMMIT,  /* the leader answers as soon as all have logged the write */
	ONLY_LEADER_KNOWS, /* it answers once its own disk has the commit index */
	DECLARE_EVERY_TAIL /* any entry that is replaced counts as lost */
};

bool logged[3], knows[3], answered;

#define committed (logged[0] && logged[1] && logged[2])

active proctype world() {
	byte i, third, old;
	do
	:: pick(i, 3); logged[i] = true
	:: committed -> pick(i, 3); knows[i] = true
	:: committed && (weak(ANSWER_AT_COMMIT) || knows[0] && (weak(ONLY_LEADER_KNOWS) || knows[1] && knows[2])) -> answered = true
	:: break
	od;
	pick(third, 3);
	old = logged[(third + 1) % 3] + logged[(third + 2) % 3];
	if
	:: knows[third] || logged[third] && weak(DECLARE_EVERY_TAIL) -> assert(old == 2)
	:: else -> assert(!answered)
	fi
}
