/*
 * The floor: a group closes time through its log. Each replica seals what lies below the floor that it has
 * applied, and reads of closed time come from sealed blocks alone.
 *
 * The log is what Raft commits. Leaders change and their clocks are arbitrary, so any floor may be proposed at any
 * time, and a write may commit long after its leader checked it.
 */
#include "common.pml"

mtype = {
	CHECK_WHEN_PROPOSED, /* a point is compared with the floor by the leader, not when its entry is applied */
	FLOOR_FALLS,         /* a leader with a slow clock lowers the floor */
	REFUSE_BY_CLOCK,     /* a replica refuses old points by its own clock */
	SEAL_BY_CLOCK,       /* a replica seals by its own clock */
	FLOOR_NOT_SAVED      /* a checkpoint leaves the floor out */
};

#define TIMES 3
#define ENTRIES 4
#define REPLICAS 2

/* An entry is a floor or a point, with its time. */
bool isFloor[ENTRIES];
byte time[ENTRIES], length;
byte proposed = NEVER; /* a point that a leader has checked and not yet committed */

/* Sets of timestamps are bit masks. */
byte applied[REPLICAS], floorOf[REPLICAS], window[REPLICAS], sealed[REPLICAS], sealedBelow[REPLICAS];
byte acknowledged, acknowledgedAt;

#define below(t) ((1 << (t)) - 1)
#define readable(r) (sealed[r] | window[r] & ~below(sealedBelow[r]))

inline append(kind, t) { isFloor[length] = kind; time[length] = t; length++ }

/* Any replica may be the leader, which acknowledges a point once it has applied it. */
inline apply(r, clock) {
	t = time[applied[r]];
	applied[r]++;
	if
	:: isFloor[applied[r] - 1] -> floorOf[r] = (weak(FLOOR_FALLS) -> t : larger(floorOf[r], t))
	:: else ->
		if
		:: t < floorOf[r] && !weak(CHECK_WHEN_PROPOSED) || t < clock && weak(REFUSE_BY_CLOCK)
		:: else ->
			window[r] = window[r] | 1 << t;
			acknowledged = acknowledged | 1 << t;
			acknowledgedAt = larger(acknowledgedAt, applied[r])
		fi
	fi
}

inline seal(r, clock) {
	t = larger(sealedBelow[r], (weak(SEAL_BY_CLOCK) -> clock : floorOf[r]));
	sealed[r] = sealed[r] | window[r] & below(t) & ~below(sealedBelow[r]);
	window[r] = window[r] & ~below(t);
	sealedBelow[r] = t
}

active proctype world() {
	byte r, x, t;
	do
	:: atomic {
		pick(r, REPLICAS);
		pick(x, TIMES);
		if
		:: x >= floorOf[r] -> proposed = x
		:: length < ENTRIES && proposed != NEVER -> append(false, proposed); proposed = NEVER
		:: length < ENTRIES -> append(true, x)
		:: applied[r] < length -> apply(r, x)
		:: seal(r, x)
		:: weak(FLOOR_NOT_SAVED) -> floorOf[r] = 0
		fi;
		/* A replica that has caught up reads exactly the acknowledged points. */
		assert(applied[r] < acknowledgedAt || readable(r) == acknowledged);
		r = 0; x = 0; t = 0
	}
	od
}
