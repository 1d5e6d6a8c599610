/*
 * Clocks: cluster time runs by elapsed time, and each use of it follows a jump of the wall clocks only once that has
 * lasted. A new control leader starts from the last committed clock, and from the nodes' count of the time since.
 *
 * One step is one pulse. "wrong" is the error of a majority of the members' clocks. It may change at every step,
 * but is never the same for as long as ages take to follow it.
 */
#include "common.pml"

mtype = {
	AGE_BY_CLOCKS,      /* ages follow the clocks at once */
	HORIZON_AT_ONCE,    /* the horizon follows the clocks at once */
	FUTURE_BY_CLOCKS,   /* a point is from the future by the clocks alone, even after a jump back */
	JUMPS_ADD_UP,       /* a jump's age counts on when the clocks change again */
	UNWATCHED_TIME,     /* a jump's age counts on while control is away */
	NO_RECKONING,       /* a new leader does not ask how long control was away */
	AGES_NEVER_FALL     /* ages keep the highest time of a cluster that was formed with its clocks ahead */
};

#define START 10
#define STEPS 9
#define JUMP 8
#define LEAD 1
#define HORIZON_PATIENCE 2
#define AGE_PATIENCE 4
#define smaller(a, b) ((a) < (b) -> (a) : (b))

short now = START, wrong, wrongFor, longestAhead;
short time, aged, horizon, jump, jumpFor, followed;
short away;     /* the pulses that control has missed */
bool formedAhead;

inline pulse() {
	time = time + (weak(NO_RECKONING) -> 1 : 1 + away);
	if
	:: now + wrong - time == jump || weak(JUMPS_ADD_UP) -> jumpFor = jumpFor + (weak(UNWATCHED_TIME) -> 1 + away : 1)
	:: else -> jumpFor = 0
	fi;
	jump = now + wrong - time; away = 0;
	if
	:: jumpFor >= HORIZON_PATIENCE || jump == followed || weak(HORIZON_AT_ONCE) -> followed = larger(jump, 0)
	:: else
	fi;
	if
	:: jumpFor >= AGE_PATIENCE -> time = time + jump; followed = 0; jump = 0; jumpFor = 0
	:: else
	fi;
	if
	:: weak(AGE_BY_CLOCKS) -> aged = now + wrong
	:: weak(AGES_NEVER_FALL) -> aged = larger(aged, smaller(time, now + wrong))
	:: else -> aged = smaller(time, now + wrong)
	fi;
	horizon = larger(horizon, time + followed + LEAD)
}

active proctype world() {
	short next;
	if
	:: time = START
	:: time = START + JUMP; formedAhead = true
	fi;
	aged = time; horizon = time + LEAD;
	do
	:: atomic {
		now < START + STEPS -> now++;
		if
		:: away++
		:: if
			:: next = 0
			:: !formedAhead -> next = JUMP
			:: !formedAhead -> next = -JUMP
			fi;
			wrongFor = (next == wrong -> wrongFor + 1 : 0);
			wrong = (wrongFor < AGE_PATIENCE -> next : 0);
			wrongFor = (wrong == next -> wrongFor : 0);
			longestAhead = (wrong > 0 -> larger(longestAhead, wrongFor) : longestAhead);
			pulse();
			/* Nothing is refused for its age or deleted early, and with right clocks nothing is late. */
			assert(aged <= now && (wrong != 0 || aged == now));
			/* A live point can be placed, and is not from the future. */
			assert(horizon > now && (weak(FUTURE_BY_CLOCKS) -> now + wrong : larger(now + wrong, time + followed)) >= now);
			/* A short jump delays no scheme change. */
			assert(formedAhead || longestAhead >= HORIZON_PATIENCE || horizon == now + LEAD);
			next = 0
		fi
	}
	:: now == START + STEPS -> break
	od
}
