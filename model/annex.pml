/*
 * Annexes: one point, stamped 0, with the fields a and b. Collectors send a as 1 or 2, and b as 1, before or after the floor passes it.
 * Any number of leaders compare a late line with a snapshot, and the posting may be applied at any later moment, or twice.
 * Meanwhile annexes are merged, the point goes cold from a snapshot, and a consumer follows the change feed.
 *
 * Times are small whole numbers. A row is the whole point, and its prior says which fields lay outside it.
 */
#include "common.pml"

mtype = {
	ANY_CATALOG,       /* a posting takes effect whatever was posted since its snapshot */
	OPEN_TIME,         /* a line is compared while its time is still open */
	POSTED_LOW,        /* a posting takes effect below the floor */
	SHUT_IGNORED,      /* a posting takes effect in time that is shut */
	SHUT_AFTER,        /* a handover needs its time shut now, and not in its snapshot */
	DROPPED_BY_STAMP,  /* an annex goes once its points are cold */
	LAST_PRIOR,        /* a merged row has the prior of its last version */
	FIRST_POSTED,      /* a merged row has the posted time of its first version */
	WHOLE_ROWS_SUMMED, /* a sum adds all the fields of each row */
	FEED_AHEAD         /* the feed goes beyond the floor */
};

#define TOP 4
#define A 1
#define B 2
#define fields(r) ((r.a > 0 -> A : 0) | (r.b > 0 -> B : 0))

typedef Row { byte a, b, posted, prior };

Row base, annex[2], cold;
byte annexes, postings, lastPosted, floor;
bool shut, isCold;

Row proposal;  /* a stale leader's, with no fields if there is none */
Row prompt;    /* one that is applied at once */
byte after;
Row upload;
bool uploading, uploadShut;

Row acked;     /* what the collectors have been told is stored */
Row copy;      /* what the consumer has */
byte cursor;

Row seen;
byte i, count, sumA, sumB;

inline assign(to, from) { to.a = from.a; to.b = from.b; to.posted = from.posted; to.prior = from.prior }
inline clear(r) { r.a = 0; r.b = 0; r.posted = 0; r.prior = 0 }

/* The last row that was posted is the point. */
inline scan() {
	if
	:: annexes > 0 -> assign(seen, annex[annexes - 1])
	:: else -> assign(seen, base)
	fi
}

inline acknowledge(r) {
	assert(acked.a == 0 || acked.a == r.a);
	acked.a = r.a; acked.b = larger(acked.b, r.b)
}

/* Gives seen one more field, if it lacks one. */
inline extend() {
	if
	:: seen.a == 0 -> seen.a = 1
	:: seen.a == 0 -> seen.a = 2
	:: seen.b == 0 -> seen.b = 1
	:: else
	fi
}

inline add(r, outside) {
	count = count + (fields(r) != 0 && outside == 0);
	sumA = sumA + (outside & A -> 0 : r.a); sumB = sumB + (outside & B -> 0 : r.b)
}

/* Scans and sums give just what was acknowledged, and a consumer that is past the last posting has it too. */
inline check() {
	if
	:: isCold -> assert(cold.a == acked.a && cold.b == acked.b)
	:: else ->
		scan(); add(base, 0);
		for (i : 0 .. 1) {
			if
			:: i < annexes -> add(annex[i], (weak(WHOLE_ROWS_SUMMED) -> 0 : annex[i].prior))
			:: else
			fi
		};
		assert(seen.a == acked.a && seen.b == acked.b && sumA == acked.a && sumB == acked.b && count == (fields(acked) != 0))
	fi;
	assert(cursor <= lastPosted || copy.a == acked.a && copy.b == acked.b);
	clear(seen); i = 0; count = 0; sumA = 0; sumB = 0
}

/* The consumer takes a row. It never gets a version twice, nor an earlier one. */
inline feed(r) {
	assert(fields(r) > fields(copy));
	copy.a = r.a; copy.b = r.b
}

#define mayCompare ((floor > 0 || weak(OPEN_TIME)) && !isCold && lastPosted < TOP)

inline compare(r) {
	scan(); assign(r, seen); extend();
	if
	:: fields(seen) != fields(r) -> r.prior = fields(r); r.a = seen.a; r.b = seen.b; pick(i, 2); r.posted = larger(floor, lastPosted + 1) + i
	:: else -> clear(r)
	fi
}

inline post(r) {
	if
	:: fields(r) != 0 && annexes < 2 && r.posted > lastPosted && (r.posted >= floor || weak(POSTED_LOW)) && !isCold && (!shut || weak(SHUT_IGNORED)) ->
		assign(annex[annexes], r); annexes++; postings++; lastPosted = r.posted; acknowledge(r)
	:: else
	fi
}

active proctype group() {
	do
	:: atomic {
		if
		:: floor < TOP -> floor++
		:: floor == 0 -> assign(seen, base); extend(); assign(base, seen); acknowledge(base)
		:: mayCompare -> compare(proposal); after = postings
		:: after == postings || weak(ANY_CATALOG) -> post(proposal)
		:: mayCompare -> compare(prompt); post(prompt); clear(prompt)
		:: annexes == 2 ->
			annex[0].a = annex[1].a; annex[0].b = annex[1].b;
			annex[0].posted = (weak(FIRST_POSTED) -> annex[0].posted : annex[1].posted);
			annex[0].prior = (weak(LAST_PRIOR) -> annex[1].prior : annex[0].prior);
			clear(annex[1]); annexes = 1
		:: floor > 0 -> shut = true
		:: floor > 0 && !isCold -> scan(); assign(upload, seen); uploading = true; uploadShut = shut
		/* The feed does not reach back into cold time, so the consumer must be past the stamp. */
		:: uploading && cursor > 0 && (annexes == 0 || (weak(SHUT_AFTER) -> shut : uploadShut)) ->
			assign(cold, upload); isCold = true; uploading = false;
			annexes = (weak(DROPPED_BY_STAMP) -> 0 : annexes)
		:: cursor < floor || weak(FEED_AHEAD) && cursor < TOP ->
			if
			:: cursor == 0 && fields(base) != 0 -> feed(base)
			:: annexes > 0 && annex[0].posted == cursor -> feed(annex[0])
			:: annexes > 1 && annex[1].posted == cursor -> feed(annex[1])
			:: else
			fi;
			cursor++
		fi;
		check()
	}
	:: break
	od
}
