/*
 * Clocks: cluster time runs by elapsed time, and the wall clocks correct it only by a little. The live time, which the
 * horizon follows, goes with any jump that has lasted. A new control leader starts from the last committed clock, and
 * from the nodes' count of the time since, unless all of them have stopped.
 *
 * One step is one pulse. "wrong" is the error of all wall clocks. It may change at every step, or stay for good.
 */
#include "common.pml"

mtype = {
	AGE_BY_CLOCKS,      /* ages follow the clocks at once */
	ANY_JUMP,           /* cluster time follows a jump of any size once it has lasted */
	STEP_BY_STEP,       /* cluster time makes up for a large jump a little at a time */
	STOP_BELIEVED,      /* after a stop of all nodes, cluster time starts from the clocks */
	HORIZON_AT_ONCE,    /* the horizon follows the clocks at once */
	FUTURE_BY_CLOCKS,   /* a point is from the future by the clocks alone, even after a jump back */
	NEVER_ADRIFT,       /* slow clocks are taken to show how long a stop was */
	JUMPS_ADD_UP,       /* a jump's age counts on when the clocks change again */
	UNWATCHED_TIME,     /* a jump's age counts on while control is away */
	NO_COUNT            /* a new leader does not ask how long control was away */
};

#define START 20
#define STEPS 11
#define JUMP 16
#define LEAD 1
#define HORIZON_PATIENCE 2
#define AGE_PATIENCE 3
#define MAX_CORRECTION 1
#define LATE_WINDOW 2
#define smaller(a, b) ((a) < (b) -> (a) : (b))

short now = START, wrong, wrongFor, longestAhead;
short time = START, aged, floor, horizon = START + LEAD, jump, jumpFor, followed;
short away, stopped;    /* the pulses that control has missed while other nodes ran, and while none did */
bool resumed, everStopped;

inline pulse() {
	time = time + (weak(NO_COUNT) -> 1 : 1 + away);
	if
	:: stopped > 0 -> resumed = true; time = (weak(STOP_BELIEVED) -> now + wrong : time)
	:: else
	fi;
	if
	:: stopped == 0 && (now + wrong - time == jump || weak(JUMPS_ADD_UP)) -> jumpFor = jumpFor + (weak(UNWATCHED_TIME) -> 1 + away : 1)
	:: else -> jumpFor = 0
	fi;
	jump = now + wrong - time; away = 0; stopped = 0;
	if
	:: jump > followed && (jumpFor >= HORIZON_PATIENCE || jump - followed <= MAX_CORRECTION || weak(HORIZON_AT_ONCE)) -> followed = jump
	:: jump == 0 && jumpFor >= HORIZON_PATIENCE && !resumed -> followed = 0
	:: else
	fi;
	if
	:: jumpFor >= AGE_PATIENCE && jump >= -MAX_CORRECTION ->
		followed = jump; resumed = false;
		if
		:: jump != 0 && (jump <= MAX_CORRECTION || weak(ANY_JUMP)) -> time = time + jump; followed = 0; jump = 0; jumpFor = 0
		:: jump > MAX_CORRECTION && weak(STEP_BY_STEP) -> time++; followed--; jump--; jumpFor = 0
		:: else
		fi
	:: else
	fi;
	aged = (weak(AGE_BY_CLOCKS) -> now + wrong : smaller(time, now + wrong));
	floor = larger(floor, aged - LATE_WINDOW);
	horizon = larger(horizon, time + followed + LEAD)
}

#define adrift (resumed && jump < 0 && !weak(NEVER_ADRIFT))
#define present (weak(FUTURE_BY_CLOCKS) -> now + wrong : larger(now + wrong, time + followed))

active proctype world() {
	short next;
	do
	:: atomic {
		now < START + STEPS -> now++;
		if
		:: away++
		:: stopped = stopped + 1 + away; away = 0; everStopped = true
		:: if
			:: next = 0
			:: next = MAX_CORRECTION
			:: next = JUMP
			:: next = -JUMP
			fi;
			wrongFor = (next == wrong -> smaller(wrongFor + 1, HORIZON_PATIENCE) : 0);
			wrong = next; next = 0;
			longestAhead = (wrong == JUMP -> larger(longestAhead, wrongFor) : longestAhead);
			pulse();
			/* No jump ages data by more than one correction, and none closes the time of live points. */
			assert(aged <= now + MAX_CORRECTION && floor < now);
			/* With right clocks nothing ages early, and it is late only after a stop of all nodes. */
			assert(wrong != 0 || aged == now || everStopped && aged < now);
			/* A live point can be placed, unless a stop has yet to be measured by right clocks. */
			assert(horizon > now || resumed && (wrong < 0 || jumpFor < HORIZON_PATIENCE));
			/* It is never from the future. */
			assert(adrift || present >= now);
			/* A short jump delays a scheme change by little. */
			assert(longestAhead >= HORIZON_PATIENCE || horizon <= now + MAX_CORRECTION + LEAD)
		fi
	}
	:: now == START + STEPS -> break
	od
}
