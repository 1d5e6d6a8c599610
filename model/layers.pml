/*
 * Layers: one point of one span, which may come before or after the cut, come again, and gain a second field.
 *
 * The log is a write, a cut, the early seal, the floor and the closing seal, with further writes anywhere. Either of two
 * replicas may lead for each seal, and may have missed the flush at the cut. Each takes the early block when it likes.
 * A row is a mask of its fields.
 */
#include "common.pml"

mtype = {
	EARLY_UNSEARCHED,  /* a write is not compared with the early block */
	HIDES_LATE,        /* the early block hides the runs from after the cut too */
	MISSED_CUT_EXACT,  /* a replica that missed the flush at the cut takes its on-time points for late ones */
	AMENDMENT_LAYERED, /* a point that gains a field after the cut goes into a layer */
	MIXED_UNMARKED,    /* an early block with late points does not say so */
	LAYER_BEFORE_FLOOR /* the layer is made while the span still takes writes */
};

#define REPLICAS 2

/* The fields that were acknowledged, and the committed catalog. */
byte acked, early, layer;
bool cut, sealedEarly, mixed, floored, closed;

/* Each replica's rows from before and after its flush at the cut, and whether it reads the early block. */
byte onTime[REPLICAS], late[REPLICAS];
bool taken[REPLICAS], overlap[REPLICAS];

#define runsOf(i) (taken[i] -> (weak(HIDES_LATE) -> 0 : late[i]) : (onTime[i] | late[i]))
#define blockOf(i) (taken[i] -> early : 0)

inline apply(i) {
	stored = runsOf(i) | (weak(EARLY_UNSEARCHED) -> 0 : blockOf(i));
	/* Every replica gives the outcome that the log implies. */
	assert(stored == acked);
	if
	:: (stored | fields) == stored
	:: (stored | fields) != stored && !cut -> onTime[i] = stored | fields
	:: (stored | fields) != stored && cut ->
		overlap[i] = overlap[i] || stored && !late[i] && !weak(AMENDMENT_LAYERED);
		late[i] = stored | fields
	fi
}

active proctype writer() {
	byte fields, stored;
end:	do
	:: atomic {
		!floored ->
		if
		:: fields = 1
		:: fields = 2
		fi;
		apply(0); apply(1);
		acked = acked | fields; fields = 0; stored = 0
	}
	od
}

inline flushOrMiss(i) {
	if
	:: true
	:: overlap[i] = !weak(MISSED_CUT_EXACT); late[i] = onTime[i]; onTime[i] = 0
	fi
}

active proctype leader() {
	byte i;
	atomic { cut = true; flushOrMiss(0); flushOrMiss(1) }
	atomic {
		pick(i, REPLICAS);
		early = (overlap[i] -> (onTime[i] | late[i]) : onTime[i]);
		mixed = overlap[i] && !weak(MIXED_UNMARKED); sealedEarly = true
	}
	floored = !weak(LAYER_BEFORE_FLOOR);
	atomic {
		pick(i, REPLICAS);
		if
		:: taken[i] && !overlap[i] -> layer = late[i]
		:: else -> early = runsOf(i) | blockOf(i)
		fi;
		closed = true
	}
}

active [REPLICAS] proctype replica() {
	byte i = _pid - 2;
end:	atomic { sealedEarly && !closed -> taken[i] = true; overlap[i] = overlap[i] || mixed }
}

active proctype observer() {
	byte i;
	atomic {
		pick(i, REPLICAS);
		if
		/* Closed time has the point whole, in one file. */
		:: closed -> assert((early | layer) == acked && !(early && layer))
		/* A scan takes the runs' row over the block's. A sum adds both, unless the replica knows that they may overlap. */
		:: else ->
			assert((runsOf(i) -> runsOf(i) : blockOf(i)) == acked);
			assert(overlap[i] || !(runsOf(i) && blockOf(i)))
		fi
	}
}
