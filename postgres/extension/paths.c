/* The ways to scan a table that the planner may choose from, and the plan for the one that it chose. */
#include "wattshed.h"

#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "optimizer/clauses.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/planmain.h"
#include "optimizer/restrictinfo.h"
#include "optimizer/tlist.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
#include "utils/ruleutils.h"
#include "utils/typcache.h"

static List *variables_of(void *expression) { return pull_var_clause(expression, PVC_RECURSE_PLACEHOLDERS); }

/* The step chooses which rows energy has. A clause that only tested it would silently find those of the default. */
static void check_step(Source *source) {
	List *tested = variables_of(source->local);
	ListCell *cell;
	foreach (cell, list_concat_copy(tested, source->rel->reltarget->exprs))
		if (ws_column(source, lfirst(cell)).content == HOLDS_STEP &&
		    (list_member(tested, lfirst(cell)) || ws_is_joined(source, lfirst(cell))))
			ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("energy takes only one step at a time"),
			    errhint("Write step = '1 hour', with any constant or parameter."));
}

static void size_table(PlannerInfo *root, RelOptInfo *rel, Oid relation) {
	Source *source = rel->fdw_private = ws_source(root, rel, relation);
	ws_filters(source, rel->baserestrictinfo, &source->local);
	check_step(source);
	pull_varattnos((Node *)rel->reltarget->exprs, rel->relid, &source->needed);
	pull_varattnos((Node *)source->local, rel->relid, &source->needed);
	ws_merge(source);
	rel->tuples = rel->rows = ws_estimate(source, rel->baserestrictinfo).rows;
}

static Var *variable_at(Source *source, AttrNumber number) {
	Oid type, collation;
	int32 modifier;
	get_atttypetypmodcoll(planner_rt_fetch(source->rel->relid, source->root)->relid, number, &type, &modifier, &collation);
	return makeVar(source->rel->relid, number, type, modifier, collation, 0);
}

/* order_by returns the query's own key for the column that holds something, or NULL if it has none. */
static PathKey *order_by(Source *source, Content content) {
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++) {
		Var *var = source->columns[number].content == content ? variable_at(source, number) : NULL;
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

static bool is_member_at(PlannerInfo *root, RelOptInfo *rel, EquivalenceClass *class, EquivalenceMember *member, void *number) {
	Node *expression = strip_implicit_coercions((Node *)member->em_expr);
	return IsA(expression, Var) && ((Var *)expression)->varattno == *(AttrNumber *)number;
}

/* outer_sets returns each set of other tables from whose rows a join could make a filter. */
static List *outer_sets(Source *source) {
	RelOptInfo *rel = source->rel;
	List *clauses = list_copy(rel->joininfo), *sets = NIL, *local = NIL;
	for (AttrNumber number = 1; rel->has_eclass_joins && number <= rel->max_attr; number++)
		clauses = list_concat(
		    clauses, generate_implied_equalities_for_column(source->root, rel, is_member_at, &number, rel->lateral_referencers));
	ListCell *cell;
	foreach (cell, clauses) {
		RestrictInfo *clause = lfirst(cell);
		if (!join_clause_is_movable_to(clause, rel) || !ws_filters(source, list_make1(clause), &local))
			continue;
		Relids outer = bms_del_member(bms_union(clause->clause_relids, rel->lateral_relids), rel->relid);
		if (!bms_is_empty(outer))
			sets = list_append_unique_ptr(sets, get_baserel_parampathinfo(source->root, rel, outer));
	}
	return sets;
}

static void add_scan(Source *source, Estimate estimate, List *order, Relids outer) {
	ForeignPath *path =
	    create_foreignscan_path(source->root, source->rel, NULL, estimate.rows, estimate.startup, estimate.total, order, outer, NULL, NIL);
	add_path(source->rel, &path->path);
}

static void offer_paths(PlannerInfo *root, RelOptInfo *rel, Oid relation) {
	Source *source = rel->fdw_private;
	add_scan(source, ws_estimate(source, rel->baserestrictinfo), stored_order(source), rel->lateral_relids);
	ListCell *cell;
	foreach (cell, outer_sets(source)) {
		ParamPathInfo *outer = lfirst(cell);
		Estimate estimate = ws_estimate(source, list_concat_copy(rel->baserestrictinfo, outer->ppi_clauses));
		outer->ppi_rows = estimate.rows;
		add_scan(source, estimate, NIL, outer->ppi_req_outer);
	}
}

static bool cannot_be_spelled(Node *e, Source *source) {
	if (!e)
		return false;
	bool is_computed_elsewhere = IsA(e, Param) && ((Param *)e)->paramkind != PARAM_EXTERN;
	bool is_of_another_table = IsA(e, Var) && ((Var *)e)->varno != (int)source->rel->relid;
	return is_computed_elsewhere || is_of_another_table || IsA(e, PlaceHolderVar) || IsA(e, SubPlan) || IsA(e, AlternativeSubPlan) ||
	    expression_tree_walker(e, cannot_be_spelled, source);
}

/* spell_clauses returns the clauses as SQL. Of one that needs the rest of the plan, it names the columns. */
static char *spell_clauses(Source *source, Oid relation, List *clauses) {
	StringInfo words = makeStringInfo();
	ListCell *cell, *var;
	foreach (cell, clauses) {
		Node *clause = copyObject(lfirst(cell));
		appendStringInfoString(words, words->len ? " AND " : "");
		if (!cannot_be_spelled(clause, source)) {
			ChangeVarNodes(clause, source->rel->relid, 1, 0);
			appendStringInfoString(words, deparse_expression(clause, deparse_context_for(get_rel_name(relation), relation), false, false));
			continue;
		}
		appendStringInfoString(words, "(a test of");
		foreach (var, variables_of(clause))
			if (ws_column(source, lfirst(var)).content != HOLDS_NOTHING)
				appendStringInfo(words, " %s", quote_identifier(get_attname(relation, ((Var *)lfirst(var))->varattno, false)));
		appendStringInfoChar(words, ')');
	}
	return words->data;
}

static Column needed_column(Source *source, AttrNumber number) {
	return number > 0 && ws_is_needed(source, number) ? source->columns[number] : (Column){HOLDS_NOTHING, ""};
}

/* merged_target describes merged rows: they have the table's columns, and then the partial results. */
static List *merged_target(Source *source) {
	List *expressions = NIL;
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++) {
		bool is_dropped = source->columns[number].content == HOLDS_NOTHING;
		expressions =
		    lappend(expressions, is_dropped ? (Node *)makeNullConst(INT4OID, -1, InvalidOid) : (Node *)variable_at(source, number));
	}
	PathTarget target = {.exprs = list_concat(expressions, source->stored)};
	return make_tlist_from_pathtarget(&target);
}

static void append_outputs(StringInfo json, StringInfo words, List **contents, Source *source) {
	int attributes = source->rel->max_attr, outputs = 0;
	appendStringInfoString(json, "\"outputs\":[");
	for (int i = 0; i < attributes + list_length(source->stored); i++) {
		Column column = i < attributes ? needed_column(source, i + 1) : *(Column *)list_nth(source->stored_columns, i - attributes);
		*contents = lappend_int(*contents, column.content);
		if (column.content == HOLDS_NOTHING)
			continue;
		appendStringInfoString(json, outputs ? "," : "");
		ws_append_column(json, column);
		appendStringInfoChar(json, '}');
		appendStringInfo(
		    words, "%s%s%s%s", outputs++ ? ", " : ": ", ws_content_name(column.content), column.name[0] ? " " : "", column.name);
	}
	appendStringInfoChar(json, ']');
}

/* may_stop_early reports whether the query may be content with any few of the rows. */
static bool may_stop_early(Source *source, ForeignPath *path) {
	Query *query = source->root->parse;
	bool needs_all = query->hasAggs || query->groupClause || query->distinctClause || query->sortClause || query->hasWindowFuncs;
	return !needs_all && !path->path.pathkeys;
}

static ForeignScan *make_plan(
    PlannerInfo *root, RelOptInfo *rel, Oid relation, ForeignPath *path, List *target, List *clauses, Plan *outer) {
	Source *source = rel->fdw_private;
	List *local = NIL, *filters = NIL, *values = NIL, *contents = NIL, *pushed = NIL, *days = NIL;
	ListCell *cell;
	foreach (cell, clauses) {
		List *found = ws_filters(source, list_make1(lfirst(cell)), &local);
		if (!found)
			continue;
		Filter *filter = linitial(found);
		StringInfo json = makeStringInfo();
		ws_append_column(json, filter->column);
		appendStringInfo(json, ",\"test\":\"%s\",\"or_null\":%s", filter->test, filter->or_null ? "true" : "false");
		filters = lappend(filters, list_make3(makeString(json->data), makeInteger(list_length(filter->values)), filter->day));
		values = list_concat(values, filter->values);
		pushed = lappend(pushed, lfirst_node(RestrictInfo, cell)->clause);
		days = filter->day ? lappend(days, llast(pushed)) : days;
	}
	StringInfo members = makeStringInfo(), words = makeStringInfo();
	appendStringInfo(members, "\"table\":\"%s\",\"merged\":%s,\"any_rows\":%s,", ws_table_names[source->table],
	    source->merged ? "true" : "false", may_stop_early(source, path) ? "true" : "false");
	appendStringInfoString(words, source->merged ? "merged rows" : "single rows");
	append_outputs(members, words, &contents, source);

	List *items = list_make5(makeInteger(source->table), makeString(members->data), filters, source->grains, contents);
	items = list_concat(items,
	    list_make3(makeString(words->data), makeString(spell_clauses(source, relation, pushed)),
	        makeString(spell_clauses(source, relation, list_difference_ptr(local, days)))));
	/* A row of an UPDATE may be checked again without the scan, from a whole copy. */
	List *rechecks = root->rowMarks ? pushed : NIL;
	return make_foreignscan(target, local, rel->relid, values, items, source->stored ? merged_target(source) : NIL, rechecks, outer);
}

void ws_plan_routines(FdwRoutine *routines) {
	routines->GetForeignRelSize = size_table;
	routines->GetForeignPaths = offer_paths;
	routines->GetForeignPlan = make_plan;
}
