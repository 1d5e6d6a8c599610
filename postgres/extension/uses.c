/*
 * The step and the labels of energy are arguments that pose as columns: they decide which rows there are. PostgreSQL may fetch a column
 * that the query never uses, and may test one far above the scan. So this looks at what the statement does with them.
 */
#include "wattshed.h"

#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "parser/parsetree.h"

#define PLACE(number) ((number)-FirstLowInvalidHeapAttributeNumber)

static bool query_tests_interval(Query *query, bool is_outermost);

static bool is_test(Node *node) {
	bool has_type = IsA(node, OpExpr) || IsA(node, FuncExpr) || IsA(node, DistinctExpr) || IsA(node, ScalarArrayOpExpr);
	return IsA(node, CaseExpr) || IsA(node, NullIfExpr) || IsA(node, RowCompareExpr) || IsA(node, SubPlan) || IsA(node, SubLink) ||
		(has_type && exprType(node) == BOOLOID);
}

/* tests_interval finds a column of intervals that is not just shown. It may be a step that has come through any number of subqueries. */
static bool tests_interval(Node *node, bool *is_shown) {
	if (!node)
		return false;
	if (IsA(node, Var))
		return ((Var *)node)->vartype == INTERVALOID && !*is_shown;
	if (IsA(node, Query))
		return query_tests_interval((Query *)node, false);
	bool stays_shown = *is_shown && !is_test(node);
	return expression_tree_walker(node, tests_interval, &stays_shown);
}

static bool query_tests_interval(Query *query, bool is_outermost) {
	ListCell *cell;
	foreach (cell, list_concat_copy(query->targetList, query->returningList)) {
		Expr *output = lfirst_node(TargetEntry, cell)->expr;
		if (!IsA(output, Var) && tests_interval((Node *)output, &is_outermost))
			return true;
	}
	Query rest = *query;
	bool is_shown = false;
	rest.targetList = rest.returningList = NIL;
	return query_tree_walker(&rest, tests_interval, &is_shown, QTW_IGNORE_JOINALIASES);
}

static bool is_tested_above(Source *source) {
	for (PlannerInfo *level = source->root; level; level = level->parent_root)
		if (query_tests_interval(level->parse, !level->parent_root))
			return true;
	return false;
}

/* check_step refuses a test of the step that does not choose it, since that would silently find only rows of another. */
static void check_step(Source *source, List *filters) {
	bool is_chosen = false;
	ListCell *cell;
	foreach (cell, filters)
		is_chosen |= ((Filter *)lfirst(cell))->column.content == HOLDS_STEP;
	List *tested = pull_var_clause((Node *)source->local, PVC_RECURSE_PLACEHOLDERS);
	foreach (cell, list_concat_copy(tested, source->rel->reltarget->exprs)) {
		if (ws_column(source, lfirst(cell)).content != HOLDS_STEP)
			continue;
		if (list_member(tested, lfirst(cell)) || ws_is_joined(source, lfirst(cell)))
			ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("energy takes only one step at a time"),
				errhint("Write step = '1 hour', with any constant or parameter."));
		if (!is_chosen && is_tested_above(source))
			ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("the step is tested too far from energy to choose its rows"),
				errhint("Write step = '1 hour', or '15 minutes', in the WHERE of each SELECT that reads energy."));
	}
}

/* shared_query returns the WITH query that a level is, if that is computed by itself. Its parent plans those first, and in order. */
static CommonTableExpr *shared_query(PlannerInfo *level) {
	PlannerInfo *parent = level->parent_root;
	int planned = parent ? list_length(parent->cte_plan_ids) : 0;
	return parent && planned < list_length(parent->parse->cteList) ? list_nth(parent->parse->cteList, planned) : NULL;
}

/* Readers counts the mentions of a WITH query that read one of its columns. */
typedef struct Readers {
	const char *name;
	AttrNumber column;
	List *levels; /* the queries around a node, innermost first */
	List *mentions;
	/* all is set if one takes whole rows, and deep if one is within a query of its own. */
	bool all, deep;
} Readers;

static bool find_readers(Node *node, Readers *readers) {
	if (node && IsA(node, Query)) {
		readers->levels = lcons(node, readers->levels);
		query_tree_walker((Query *)node, find_readers, readers, QTW_IGNORE_JOINALIASES);
		readers->levels = list_delete_first(readers->levels);
		return false;
	}
	Var *var = node && IsA(node, Var) ? (Var *)node : NULL;
	if (!var || (int)var->varlevelsup >= list_length(readers->levels))
		return expression_tree_walker(node, find_readers, readers);
	RangeTblEntry *table = rt_fetch(var->varno, list_nth_node(Query, readers->levels, var->varlevelsup)->rtable);
	bool is_ours = table->rtekind == RTE_CTE && strcmp(table->ctename, readers->name) == 0;
	readers->all |= var->varattno == InvalidAttrNumber && (is_ours || table->rtekind == RTE_JOIN);
	if (is_ours && var->varattno == readers->column) {
		readers->mentions = list_append_unique_ptr(readers->mentions, table);
		readers->deep |= list_length(readers->levels) - (int)var->varlevelsup > 1;
	}
	return false;
}

/* passed_on returns the one output of a query that is a column, if the query does nothing else with that. Otherwise it returns 0. */
static AttrNumber passed_on(Source *source, Var *column) {
	Query *query = source->root->parse;
	AttrNumber output = 0;
	if (source->rel->reloptkind != RELOPT_BASEREL || query->setOperations || ws_is_joined(source, column))
		return 0;
	ListCell *cell;
	foreach (cell, query->targetList) {
		TargetEntry *entry = lfirst_node(TargetEntry, cell);
		int flags = PVC_RECURSE_AGGREGATES | PVC_RECURSE_WINDOWFUNCS | PVC_RECURSE_PLACEHOLDERS;
		if (!list_member(pull_var_clause((Node *)entry->expr, flags), column))
			continue;
		if (output || !IsA(entry->expr, Var) || entry->ressortgroupref)
			return 0;
		output = entry->resno;
	}
	return query->commandType == CMD_SELECT ? output : 0;
}

/* has_every_column reports whether the scan is asked for all of them, as * asks. */
static bool has_every_column(Source *source, Bitmapset *fetched) {
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++)
		if (source->columns[number].content != HOLDS_NOTHING && !bms_is_member(PLACE(number), fetched))
			return false;
	return true;
}

/* keeps_unused_columns reports whether the planner may have left the scan with outputs that nothing reads. */
static bool keeps_unused_columns(Source *source) {
	bool is_part = source->rel->reloptkind != RELOPT_BASEREL;
	for (PlannerInfo *level = source->root; level; level = level->parent_root, is_part = true)
		if (shared_query(level) || (is_part && level->rowMarks))
			return true;
	return false;
}

typedef enum Use { UNUSED, UNCLEAR, SELECTED } Use;

/* use_of_output is that of a label which the scan must pass up. */
static Use use_of_output(Source *source, AttrNumber number, Bitmapset *fetched) {
	bool may_be_unused = has_every_column(source, fetched) && keeps_unused_columns(source);
	CommonTableExpr *shared = shared_query(source->root);
	Readers readers = {.column = shared ? passed_on(source, ws_variable(source, number)) : 0};
	if (!readers.column)
		return may_be_unused && (!shared || source->rel->reloptkind != RELOPT_BASEREL) ? UNCLEAR : SELECTED;
	readers.name = shared->ctename;
	find_readers((Node *)source->root->parent_root->parse, &readers);
	if (!readers.all && !readers.mentions)
		return UNUSED;
	/* A subquery's own * reads every column, and its rows may not. */
	bool is_read_by_all = !readers.all && list_length(readers.mentions) >= shared->cterefcount && !readers.deep;
	return may_be_unused && !is_read_by_all ? UNCLEAR : SELECTED;
}

static Use use_of_label(Source *source, AttrNumber number, Bitmapset *fetched, Bitmapset *tested) {
	Use use = bms_is_member(PLACE(number), fetched) ? use_of_output(source, number, fetched) : UNUSED;
	/* Any other whole row is only for checking it again in an UPDATE. */
	bool is_in_row = bms_is_member(PLACE(InvalidAttrNumber), planner_rt_fetch(source->rel->relid, source->root)->selectedCols) &&
		bms_is_member(PLACE(InvalidAttrNumber), source->needed);
	return use == UNUSED && (is_in_row || bms_is_member(PLACE(number), tested)) ? UNCLEAR : use;
}

void ws_find_uses(Source *source, List *filters) {
	if (source->table != ENERGY)
		return;
	check_step(source, filters);
	if (source->merged) /* Its rows are only added up. */
		return;
	Bitmapset *fetched = NULL, *tested = NULL, *needed = NULL;
	pull_varattnos((Node *)source->rel->reltarget->exprs, source->rel->relid, &fetched);
	pull_varattnos((Node *)source->local, source->rel->relid, &tested);
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++) {
		bool is_label = source->columns[number].content == HOLDS_LABEL;
		Use use = is_label ? use_of_label(source, number, fetched, tested) : ws_is_needed(source, number) ? SELECTED : UNUSED;
		if (use == UNCLEAR)
			source->unclear = bms_add_member(source->unclear, number);
		if (use != UNUSED)
			needed = bms_add_member(needed, PLACE(number));
	}
	source->needed = needed;
}
