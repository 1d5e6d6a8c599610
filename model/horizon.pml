/*
 * The horizon: control commits a bound below which the timeline is final, and whoever holds a copy of the
 * timeline, however old, places timestamps below that copy's horizon.
 *
 * Each scheme ends the one open partition and begins the next, so a point's partition is the number of thresholds
 * at or below its timestamp. Copies and bare horizons pass between any two nodes. No step reads a clock.
 */
#include "common.pml"

mtype = {
	CHECK_WHEN_DRAFTED,  /* a threshold is compared with the horizon when it is proposed, not when it commits */
	HORIZON_FALLS,       /* a new control leader with a slow clock commits a lower horizon */
	BARE_HORIZON,        /* a node takes a horizon without the schemes that it names */
	ACCEPT_AT_HORIZON,   /* a node is sure of a timestamp equal to its horizon */
	TRUST_ROUTER,        /* a group's leader stores a point under whatever partition the router names */
	READ_PAST_HORIZON    /* a read past the horizon does not ask control for its timeline */
};

#define TIMES 4
#define SCHEMES 2
#define CONTROL 0
#define ROUTER 1
#define LEADER 2

/* Control's thresholds. Node n holds the first version[n] of them. */
byte threshold[SCHEMES] = NEVER;
byte version[3], horizon[3];
byte draft = NEVER;

/* One accepted point is followed, which may be any. */
byte stamp = NEVER, storedUnder;

#define place(n, t) ((version[n] > 0 && threshold[0] <= (t)) + (version[n] > 1 && threshold[1] <= (t)))
#define sure(n, t) ((t) < horizon[n] + weak(ACCEPT_AT_HORIZON))

inline commit() {
	if
	:: ((draft >= horizon[CONTROL] || weak(CHECK_WHEN_DRAFTED)) &&
	    (version[CONTROL] == 0 || draft > threshold[0])) ->
		threshold[version[CONTROL]] = draft; version[CONTROL]++
	:: else
	fi;
	draft = NEVER
}

inline pass(from, to) {
	if
	:: version[from] >= version[to] -> version[to] = version[from]; horizon[to] = larger(horizon[to], horizon[from])
	:: version[from] == version[to] || weak(BARE_HORIZON) -> horizon[to] = larger(horizon[to], horizon[from])
	:: else
	fi
}

/* A router may name any partition, as a faulty one would. The leader checks by its own copy. */
inline write(t, named) {
	if
	:: sure(LEADER, t) && (named == place(LEADER, t) || weak(TRUST_ROUTER)) -> stamp = t; storedUnder = named
	:: else
	fi
}

/* A read of the acknowledged point's timestamp must look in the partition that holds it. */
inline read() {
	if
	:: sure(ROUTER, stamp) || weak(READ_PAST_HORIZON)
	:: else -> version[ROUTER] = version[CONTROL]; horizon[ROUTER] = horizon[CONTROL]
	fi;
	assert(place(ROUTER, stamp) == storedUnder)
}

active proctype world() {
	byte x, y;
	do
	:: atomic {
		if
		:: horizon[CONTROL] < TIMES -> horizon[CONTROL]++
		:: weak(HORIZON_FALLS) && horizon[CONTROL] > 0 -> horizon[CONTROL]--
		:: version[CONTROL] < SCHEMES -> pick(x, TIMES); draft = larger(x, horizon[CONTROL])
		:: draft != NEVER -> commit()
		:: pick(x, 3); pick(y, 2); pass(x, y + 1)
		:: stamp == NEVER -> pick(x, TIMES); pick(y, SCHEMES + 1); write(x, y)
		:: stamp != NEVER -> read()
		fi;
		assert(stamp == NEVER || storedUnder == place(CONTROL, stamp));
		x = 0; y = 0
	}
	od
}
