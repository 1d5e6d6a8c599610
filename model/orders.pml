/*
 * The record of orders. Control may be copied at any moment. The copy may simply run, as a drill or an old disk does, or be recovered,
 * and both go on side by side. An upload may land at any later time, also after its order was given up.
 *
 * An entry is the id of an order, of a blank that stands for one or confirms it, or of a seal. Sets of ids are bits.
 */
#include "common.pml"

mtype = {
	ANSWER_FIRST,    /* control carries an order out before the bucket has it */
	PLAIN_PUT,       /* an upload replaces what is in its slot */
	NO_SEAL,         /* a recovery serves as soon as the operator has chosen */
	BLANK_IN_MEMORY, /* a new leader does not know the id of the order that was under way */
	UNCONFIRMED      /* control answers once it has carried the order out, and before the next slot shows that */
};

#define SLOTS 6
#define IDS 6
#define ABSENT 0
#define SERVES 1
#define RECOVERS 2
#define SEALS 3
#define KEPT 4 /* a copy from within an order, which starts only once its original has stopped */
#define STOPPED 5
#define bit(id) (1 << (id))

/*
 * settled has the orders that it has carried out, or that an operator has taken or dropped. waits is set while a sender does, and
 * confirms while the pending entry confirms the one before it.
 */
typedef Control { byte state; byte last; byte pending; bool waits; bool confirms; byte settled };
Control control[2];
byte record[SLOTS], upload[IDS + 1] = NEVER, acked[SLOTS], ackedBy[SLOTS], ids;
byte recoveredAt; /* one more than the slot of the seal, once the recovered control serves */

#define me control[c]
#define next record[me.last]

inline put() { ids++; me.pending = ids; upload[ids] = me.last }

inline acknowledge(slot) {
	assert(!acked[slot] || acked[slot] == record[slot]);
	acked[slot] = record[slot]; ackedBy[slot] = c
}

/* No control lacks an order that was acknowledged in a slot which it has passed. */
inline check() {
	for (i : 0 .. SLOTS - 1) {
		for (c : 0 .. 1) {
			assert(control[c].state != SERVES || i >= control[c].last || !acked[i] || (control[c].settled & bit(acked[i])))
		}
		/* The recovered control has settled every order that the other has acknowledged, or ever will. */
		assert(!recoveredAt || !acked[i] || ackedBy[i] == 1 || i < recoveredAt - 1 && (control[1].settled & bit(acked[i])))
	}
}

active proctype world() {
	byte c, i;
	control[0].state = SERVES;
end:	do
	:: atomic {
		pick(c, 2);
		if
		:: me.state == SERVES && !me.pending && ids < IDS && me.last < SLOTS - 1 -> put(); me.waits = true
		:: me.state == SERVES && me.waits && weak(ANSWER_FIRST) ->
			acked[me.last] = me.pending; ackedBy[me.last] = c;
			me.settled = me.settled | bit(me.pending); me.last++; me.pending = 0; me.waits = false
		:: me.state == SERVES && me.waits && next == me.pending && ids < IDS ->
			if
			:: weak(UNCONFIRMED) -> acknowledge(me.last)
			:: else
			fi;
			me.settled = me.settled | bit(me.pending); me.last++; me.waits = false;
			put(); me.confirms = true
		:: me.state == SERVES && me.confirms && next == me.pending && me.last < SLOTS - 1 ->
			acknowledge(me.last - 1); me.last++; me.pending = 0; me.confirms = false
		:: me.waits -> /* The leader dies, or its sender is turned away. */
			me.waits = false;
			me.pending = (weak(BLANK_IN_MEMORY) -> 0 : me.pending)
		:: me.state == SERVES && me.pending && !me.waits && !me.confirms && next == me.pending && !record[me.last + 1] ->
			me.last++; me.pending = 0
		:: me.state == SERVES && next && next != me.pending -> /* It stops, which no ordinary fault may cause. */
			assert(control[1].state != ABSENT)
		:: c == 1 && me.state == ABSENT ->
			me.last = control[0].last; me.settled = control[0].settled;
			if
			:: me.state = RECOVERS
			:: !control[0].pending -> me.state = SERVES
			:: control[0].waits -> me.state = KEPT; me.pending = control[0].pending
			fi
		:: me.state == KEPT -> me.state = SERVES; control[0].state = STOPPED
		:: me.state == RECOVERS && next && me.last < SLOTS - 1 -> me.settled = me.settled | bit(next); me.last++
		:: me.state == RECOVERS && !next && weak(NO_SEAL) -> me.state = SERVES; recoveredAt = me.last + 1
		:: me.state == RECOVERS && !next && !weak(NO_SEAL) && ids < IDS && me.last < SLOTS - 1 -> put(); me.state = SEALS
		:: me.state == SEALS && next == me.pending -> me.last++; me.pending = 0; me.state = SERVES; recoveredAt = me.last
		:: me.state == SEALS && next && next != me.pending -> me.pending = 0; me.state = RECOVERS
		:: pick(i, IDS / 2); i = 2 * i + c + 1;
			if
			:: upload[i] != NEVER && (!record[upload[i]] || weak(PLAIN_PUT)) -> record[upload[i]] = i; upload[i] = NEVER
			:: else
			fi
		fi;
		check();
		c = 0; i = 0
	}
	od
}
