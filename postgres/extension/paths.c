/* The ways to scan a table that the planner may choose from. */
#include "wattshed.h"

#include "access/stratnum.h"
#include "catalog/pg_collation.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/restrictinfo.h"
#include "utils/typcache.h"

static void size_table(PlannerInfo *root, RelOptInfo *rel, Oid relation) {
	Source *source = rel->fdw_private = ws_source(root, rel, relation);
	List *filters = ws_filters(source, rel->baserestrictinfo, &source->local);
	ws_note_source();
	pull_varattnos((Node *)rel->reltarget->exprs, rel->relid, &source->needed);
	pull_varattnos((Node *)source->local, rel->relid, &source->needed);
	ws_merge(source);
	ws_find_uses(source, filters);
	source->only_last = ws_needs_only_last(source);
	rel->tuples = rel->rows = ws_estimate(source, rel->baserestrictinfo, INFINITY).rows;
}

/* order_by returns the query's own key for the column that holds something, or NULL if it has none. */
static PathKey *order_by(Source *source, Content content) {
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++) {
		Var *var = source->columns[number].content == content ? ws_variable(source, number) : NULL;
		if (!var || (content == HOLDS_METER && var->varcollid != C_COLLATION_OID))
			continue;
		Oid less = lookup_type_cache(var->vartype, TYPECACHE_LT_OPR)->lt_opr;
		List *keys = build_expression_pathkey(source->root, (Expr *)var, NULL, less, source->rel->relids, false);
		return keys ? linitial(keys) : NULL;
	}
	return NULL;
}

/* stored_order returns as much of the order by meter and time as the query can use. */
static List *stored_order(Source *source) {
	PathKey *meter = source->merged || source->table == ENERGY ? NULL : order_by(source, HOLDS_METER);
	if (!meter)
		return NIL;
	PathKey *time = order_by(source, HOLDS_TIME);
	List *keys = EC_MUST_BE_REDUNDANT(meter->pk_eclass) ? NIL : list_make1(meter);
	keys = time && !EC_MUST_BE_REDUNDANT(time->pk_eclass) ? lappend(keys, time) : keys;
	return truncate_useless_pathkeys(source->root, source->rel, keys);
}

static void add_scan(Source *source, Estimate estimate, List *order, Relids outer, const char *time_order) {
	ForeignPath *path = create_foreignscan_path(source->root, source->rel, NULL, estimate.rows, estimate.startup, estimate.total, order,
		outer, NULL, list_make1(makeString(pstrdup(time_order))));
	add_path(source->rel, &path->path);
}

/* offer_time_order is for a query that wants only the newest or the oldest few readings. The reader then searches from that end. */
static void offer_time_order(Source *source, Estimate whole) {
	PlannerInfo *root = source->root;
	bool may_suit = source->table == READINGS && !source->merged && !source->only_last && root->limit_tuples > 0 && root->query_pathkeys;
	PathKey *time = may_suit ? order_by(source, HOLDS_TIME) : NULL, *wanted = may_suit ? linitial(root->query_pathkeys) : NULL;
	if (time && time->pk_eclass == wanted->pk_eclass && time->pk_opfamily == wanted->pk_opfamily)
		add_scan(source, (Estimate){whole.rows, 2 * whole.startup, 4 * whole.total}, list_make1(wanted), source->rel->lateral_relids,
			wanted->pk_strategy == BTLessStrategyNumber ? "oldest" : "newest");
}

/* hides_splits reports whether a join's clauses test a label that must not split a step. Each lookup would see only one part. */
static bool hides_splits(Source *source, ParamPathInfo *join) {
	ListCell *cell;
	foreach (cell, pull_var_clause((Node *)extract_actual_clauses(join->ppi_clauses, false), PVC_RECURSE_PLACEHOLDERS)) {
		Var *var = lfirst_node(Var, cell);
		if (var->varno == (int)source->rel->relid && var->varattno > 0 && bms_is_member(var->varattno, source->unclear))
			return true;
	}
	return false;
}

/* offer_lookups offers a scan for each row of any tables from which a join could make a filter. */
static void offer_lookups(Source *source) {
	RelOptInfo *rel = source->rel;
	ListCell *cell;
	foreach (cell, ws_join_clauses(source)) {
		Relids outer = bms_del_member(bms_union(lfirst_node(RestrictInfo, cell)->clause_relids, rel->lateral_relids), rel->relid);
		ParamPathInfo *join = get_baserel_parampathinfo(source->root, rel, outer);
		if (!join || hides_splits(source, join))
			continue;
		Estimate estimate = ws_estimate(source, list_concat_copy(rel->baserestrictinfo, join->ppi_clauses), INFINITY);
		join->ppi_rows = estimate.rows;
		add_scan(source, estimate, NIL, outer, "");
	}
}

static void offer_paths(PlannerInfo *root, RelOptInfo *rel, Oid relation) {
	Source *source = rel->fdw_private;
	Listing *listing = ws_listing(source);
	Estimate whole = ws_estimate(source, rel->baserestrictinfo, INFINITY);
	Estimate narrowed = listing ? ws_estimate(source, rel->baserestrictinfo, listing->rows) : whole;
	if (narrowed.total < whole.total) {
		source->listing = listing;
		whole = narrowed;
		rel->tuples = rel->rows = whole.rows;
	}
	add_scan(source, whole, stored_order(source), rel->lateral_relids, "");
	offer_time_order(source, whole);
	offer_lookups(source);
}

void ws_path_routines(FdwRoutine *routines) {
	routines->GetForeignRelSize = size_table;
	routines->GetForeignPaths = offer_paths;
}
