/*
 * The step and the labels of energy are arguments that pose as columns: they decide which rows there are. PostgreSQL may fetch a column
 * that the query never uses, and may test one far above the scan. So this looks at what the statement does with them.
 */
#include "wattshed.h"

#include "access/sysattr.h"
#include "parser/parsetree.h"

#define PLACE(number) ((number)-FirstLowInvalidHeapAttributeNumber)

/* check_step refuses a test of a step that no filter chose, since that would silently find only rows of another. */
static void check_step(Source *source, List *filters) {
	ListCell *cell;
	foreach (cell, filters)
		if (((Filter *)lfirst(cell))->column.content == HOLDS_STEP)
			return;
	List *tested = NIL;
	foreach (cell, source->local)
		if (!IsA(lfirst(cell), NullTest)) /* The planner adds those for min and max, and any step passes. */
			tested = list_concat(tested, pull_var_clause(lfirst(cell), PVC_RECURSE_PLACEHOLDERS));
	foreach (cell, list_concat_copy(tested, source->rel->reltarget->exprs)) {
		if (ws_column(source, lfirst(cell)).content != HOLDS_STEP)
			continue;
		if (list_member(tested, lfirst(cell)) || ws_is_joined(source, lfirst(cell)))
			ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("energy takes only one step at a time"),
				errhint("Write step = '1 hour', with any constant or parameter."));
		if (ws_is_compared(source, lfirst(cell)))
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

/* Readers is a search for any reading of one column of a WITH query. */
typedef struct Readers {
	const char *name;
	AttrNumber column;
	List *levels; /* the queries around a node, innermost first */
} Readers;

static bool has_reader(Node *node, Readers *readers) {
	if (node && IsA(node, Query)) {
		Readers inner = {readers->name, readers->column, lcons(node, list_copy(readers->levels))};
		return query_tree_walker((Query *)node, has_reader, &inner, QTW_IGNORE_JOINALIASES);
	}
	Var *var = node && IsA(node, Var) ? (Var *)node : NULL;
	if (!var || (int)var->varlevelsup >= list_length(readers->levels))
		return expression_tree_walker(node, has_reader, readers);
	RangeTblEntry *table = rt_fetch(var->varno, list_nth_node(Query, readers->levels, var->varlevelsup)->rtable);
	bool is_ours = table->rtekind == RTE_CTE && strcmp(table->ctename, readers->name) == 0;
	return var->varattno == InvalidAttrNumber ? is_ours || table->rtekind == RTE_JOIN : is_ours && var->varattno == readers->column;
}

/* passed_on returns the one output of a query that is a column, if the query does nothing else with that. Otherwise it returns 0. */
static AttrNumber passed_on(Source *source, Var *column) {
	Query *query = source->root->parse;
	AttrNumber output = 0;
	if (source->rel->reloptkind != RELOPT_BASEREL || query->setOperations || source->root->placeholder_list || query->havingQual ||
		ws_is_joined(source, column))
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

typedef enum Use { UNUSED, UNCLEAR, SELECTED } Use;

/* use_of_output is that of a label which the scan must pass up. */
static Use use_of_output(Source *source, Var *label) {
	CommonTableExpr *shared = shared_query(source->root);
	AttrNumber output = shared ? passed_on(source, label) : 0;
	if (output && !has_reader((Node *)source->root->parent_root->parse, &(Readers){shared->ctename, output, NIL}))
		return UNUSED;
	return ws_is_selected(source, label) ? SELECTED : UNCLEAR;
}

static Use use_of_label(Source *source, AttrNumber number, Bitmapset *fetched, Bitmapset *tested) {
	Use use = bms_is_member(PLACE(number), fetched) ? use_of_output(source, ws_variable(source, number)) : UNUSED;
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
