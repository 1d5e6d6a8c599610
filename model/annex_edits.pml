/*
 * Edits of hot time, on top of the annexes of annex.pml: one point with one field. A collector sends it as PLAIN, and replace n as n.
 * Control numbers up to three deletes and replaces. The group takes a delete at any later moment, and a replace may come at any
 * later moment, whether or not the floor has passed the point. Salvage offers any row that was ever stored. Meanwhile postings
 * are applied late, annexes are merged, the point goes cold from a snapshot and is purged, and a consumer follows the change feed.
 */
#include "common.pml"

mtype = {
	WINDOW_OPEN,       /* the open window takes a point that an edit has closed */
	UNCLAIMED,         /* a replace needs no claim */
	POSTINGS_OUTLAST,  /* a posting takes effect after an erasure that its snapshot lacked */
	OUT_OF_ORDER,      /* a group stores a replace before it has taken the earlier deletes */
	LAST_WINS,         /* a row of a lower rank replaces one of a higher */
	FIRST_RANK,        /* a merged row has the rank of its first version */
	POSTED_EARLY,      /* a row may be posted before its stamp */
	TOTALS_TRUSTED,    /* a sum takes the files' totals for an edited meter */
	STAMPED_AT_COMMIT, /* a segment has the Erased of its commit, and not of its snapshot */
	NOTICE_LOW         /* a notice may be posted below the floor */
};

#define STAMP 1
#define TOP 5
#define EDITS 3
#define PLAIN 9

typedef Row { byte value, rank, posted; bool prior };

byte edits, lastDelete; /* control's record */
bool deletes[EDITS + 1];

Row base, annex[2];
byte annexes, postings, lastPosted, floor, erased;
bool claimed, shut, notices[TOP + 1];

Row proposal, salvaged, seen, offered;
byte after;
byte upload, uploadErased, cold, coldErased;
bool uploading, isCold;

byte want, wantRank; /* what the highest edit that was acknowledged says, or else the collector */
byte copy, cursor, shown;

inline assign(to, from) { to.value = from.value; to.rank = from.rank; to.posted = from.posted; to.prior = from.prior }
inline clear(r) { r.value = 0; r.rank = 0; r.posted = 0; r.prior = false }

#define visible(r) (r.rank >= erased -> r.value : 0)
#define lastBelow(n) (deletes[n - 1] -> n - 1 : deletes[1])
#define closed (floor > STAMP || erased > 0 || claimed)
#define own(n) (n < annexes && !annex[n].prior -> annex[n].value : 0)

inline scan() {
	if
	:: annexes > 0 -> assign(seen, annex[annexes - 1])
	:: else -> assign(seen, base)
	fi;
	shown = (isCold -> (coldErased >= erased -> cold : 0) : visible(seen))
}

/* Nothing is stored over, or under, a higher edit. */
inline acknowledge(r) {
	assert(r.rank >= wantRank);
	want = r.value; wantRank = r.rank;
	if
	:: assign(salvaged, r); salvaged.posted = 0; salvaged.prior = false
	:: skip
	fi
}

inline compare() {
	scan();
	if
	:: offered.value != 0 && offered.rank >= erased && (shown == 0 || offered.rank > seen.rank || weak(LAST_WINS)) &&
	   (offered.rank < 2 || erased >= lastBelow(offered.rank) || weak(OUT_OF_ORDER)) &&
	   (offered.rank == 0 -> closed : claimed || weak(UNCLAIMED)) ->
		assign(proposal, offered); proposal.prior = (seen.value != 0); after = postings;
		proposal.posted = larger(larger(floor, lastPosted + (postings > 0)), (weak(POSTED_EARLY) -> 0 : STAMP + 1))
	:: else
	fi
}

inline feed(r) { copy = (visible(r) != 0 -> r.value : copy) }

/* Scans and sums give what is wanted, and so does a consumer that has nothing more to fetch. */
inline check() {
	scan();
	assert(shown == want);
	assert(isCold || (erased > 0 || claimed) && !weak(TOTALS_TRUSTED) || base.value + own(0) + own(1) == want);
	assert(cursor < TOP || lastPosted >= TOP || notices[TOP] || copy == want);
	clear(seen); clear(offered); shown = 0
}

active proctype group() {
	do
	:: atomic {
		if
		:: floor < TOP -> floor++
		:: edits < EDITS -> edits++
		:: edits < EDITS -> edits++; deletes[edits] = true; lastDelete = edits
		:: lastDelete > erased ->
			erased = lastDelete; postings = postings + !weak(POSTINGS_OUTLAST);
			notices[(weak(NOTICE_LOW) -> 0 : larger(floor, lastPosted))] = true;
			want = (erased > wantRank -> 0 : want); wantRank = larger(wantRank, erased)
		:: edits > 0 -> claimed = true
		:: base.value == 0 && (!closed || weak(WINDOW_OPEN) && floor <= STAMP) -> base.value = PLAIN; acknowledge(base)
		:: !shut && lastPosted < TOP ->
			if
			:: offered.value = PLAIN
			:: assign(offered, salvaged)
			:: edits > 0 && !deletes[edits] -> offered.value = edits; offered.rank = edits
			:: edits > 1 && !deletes[edits - 1] -> offered.value = edits - 1; offered.rank = edits - 1
			fi;
			compare()
		:: proposal.value != 0 && after == postings && annexes < 2 && proposal.posted >= floor && !shut ->
			assign(annex[annexes], proposal); annexes++; postings++; lastPosted = proposal.posted;
			acknowledge(proposal); clear(proposal); after = 0
		:: annexes == 2 ->
			annex[1].prior = annex[0].prior; annex[1].rank = annex[!weak(FIRST_RANK)].rank;
			assign(annex[0], annex[1]); clear(annex[1]); annexes = 1
		:: floor > STAMP -> shut = true
		:: shut && !isCold -> scan(); upload = shown; uploadErased = erased; uploading = true
		:: uploading && cursor > STAMP ->
			cold = upload; coldErased = (weak(STAMPED_AT_COMMIT) -> erased : uploadErased); isCold = true; uploading = false
		:: isCold && coldErased < erased -> cold = 0; coldErased = erased
		:: cursor < floor ->
			if
			:: cursor == STAMP -> feed(base)
			:: else
			fi;
			if
			:: annexes > 0 && annex[0].posted == cursor -> feed(annex[0])
			:: annexes > 1 && annex[1].posted == cursor -> feed(annex[1])
			:: else
			fi;
			scan(); copy = (notices[cursor] -> shown : copy); notices[cursor] = false; cursor++
		fi;
		check()
	}
	:: break
	od
}
