/*
 * Two usual ways to ask for each meter's last reading are max(time) and DISTINCT ON (meter). Neither can tell whether the earlier points
 * were there, so the stores send only the last.
 */
#include "wattshed.h"

#include "catalog/pg_type.h"
#include "utils/typcache.h"

/* looks_beyond_meter reports whether an expression needs more of the table than the meter and max(time). */
static bool looks_beyond_meter(Node *e, Source *source) {
	if (!e)
		return false;
	if (IsA(e, Aggref)) {
		Aggref *aggregate = (Aggref *)e;
		return aggregate->aggfnoid != F_MAX_TIMESTAMPTZ || aggregate->aggfilter ||
			ws_column(source, (Node *)linitial_node(TargetEntry, aggregate->args)->expr).content != HOLDS_TIME;
	}
	if (IsA(e, Var))
		return ((Var *)e)->varno == (int)source->rel->relid && ws_column(source, e).content != HOLDS_METER;
	return expression_tree_walker(e, looks_beyond_meter, source);
}

/* is_key_of reports whether a key of DISTINCT ON or ORDER BY is a column itself, under its own collation. */
static bool is_key_of(Source *source, SortGroupClause *key, Content content) {
	Node *e = get_sortgroupclause_expr(key, source->root->processed_tlist);
	return IsA(e, Var) && ws_column(source, e).content == content;
}

static bool keeps_newest_of_each_meter(Source *source) {
	Query *query = source->root->parse;
	bool is_plain = !query->hasAggs && !query->groupClause && !query->groupingSets && !query->hasWindowFuncs && !query->hasTargetSRFs;
	if (!is_plain || !query->hasDistinctOn || list_length(query->distinctClause) != 1 || list_length(query->sortClause) != 2)
		return false;
	SortGroupClause *second = lsecond(query->sortClause);
	return is_key_of(source, linitial(query->distinctClause), HOLDS_METER) && is_key_of(source, second, HOLDS_TIME) &&
		second->sortop == lookup_type_cache(TIMESTAMPTZOID, TYPECACHE_GT_OPR)->gt_opr;
}

/* The cluster gives a last row today's labels, and not those of its own time. */
static bool involves_labels(Source *source) {
	List *local = NIL;
	ListCell *cell;
	foreach (cell, ws_filters(source, source->rel->baserestrictinfo, &local))
		if (((Filter *)lfirst(cell))->column.content == HOLDS_LABEL)
			return true;
	return ws_needs_content(source, HOLDS_LABEL);
}

bool ws_needs_only_last(Source *source) {
	PlannerInfo *root = source->root;
	Query *query = root->parse;
	bool is_candidate =
		source->table == READINGS && source->rel->reloptkind == RELOPT_BASEREL && !source->merged && !root->placeholder_list;
	if (!is_candidate || involves_labels(source) || looks_beyond_meter((Node *)source->local, source) || ws_is_volatile(root))
		return false;
	ListCell *cell;
	foreach (cell, source->rel->reltarget->exprs)
		if (ws_is_joined(source, lfirst_node(Var, cell)) && looks_beyond_meter(lfirst(cell), source))
			return false;
	if (query->hasAggs)
		return !looks_beyond_meter((Node *)root->processed_tlist, source) && !looks_beyond_meter(query->havingQual, source);
	return keeps_newest_of_each_meter(source);
}
