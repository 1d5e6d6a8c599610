/* A column of energy may be used far above its scan. This follows it through a statement's subqueries, WITH queries and unions. */
#include "wattshed.h"

#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"

typedef struct Trace {
	Source *source;
	Var *column;
	List *levels; /* the queries around a node, innermost first */
	/* in_filter is set within a WHERE or an ON, and in_search within one that only asks whether a row has a match. */
	bool in_filter, in_search;
} Trace;

static bool carries(Node *expression, Trace trace);

static Trace within(Trace trace, int levels_up, Query *query) {
	trace.levels = lcons(query, list_copy_tail(trace.levels, levels_up));
	trace.in_filter = false;
	return trace;
}

static bool output_carries(Query *query, AttrNumber number, Trace trace) {
	ListCell *cell;
	foreach (cell, query->setOperations ? query->rtable : NIL) {
		Query *part = lfirst_node(RangeTblEntry, cell)->subquery;
		if (part && output_carries(part, number, within(trace, 0, part)))
			return true;
	}
	TargetEntry *output =
		query->setOperations ? NULL : get_tle_by_resno(query->returningList ? query->returningList : query->targetList, number);
	return output && carries((Node *)output->expr, trace);
}

static Query *with_query(Query *level, const char *name) {
	ListCell *cell;
	foreach (cell, level->cteList)
		if (strcmp(lfirst_node(CommonTableExpr, cell)->ctename, name) == 0)
			return castNode(Query, lfirst_node(CommonTableExpr, cell)->ctequery);
	return NULL;
}

static RangeTblEntry *table_of(Var *var, Trace trace) {
	bool is_known = (int)var->varlevelsup < list_length(trace.levels);
	return is_known ? rt_fetch(var->varno, list_nth_node(Query, trace.levels, var->varlevelsup)->rtable) : NULL;
}

/* The planner works on copies. Two scans of one table are told apart by their names and the columns that they read. */
static bool is_scanned(RangeTblEntry *table, Source *source) {
	RangeTblEntry *own = planner_rt_fetch(source->rel->relid, source->root);
	return table->relid == own->relid && equal(table->eref, own->eref) && bms_equal(table->selectedCols, own->selectedCols);
}

static bool var_carries(Var *var, Trace trace) {
	check_stack_depth();
	CHECK_FOR_INTERRUPTS();
	RangeTblEntry *table = var->varattno > 0 ? table_of(var, trace) : NULL;
	int up = var->varlevelsup;
	Query *query = NULL;
	if (!table || table->self_reference)
		return false;
	if (table->rtekind == RTE_RELATION)
		return is_scanned(table, trace.source) && var->varattno == trace.column->varattno;
	if (table->rtekind == RTE_JOIN) {
		trace.levels = list_copy_tail(trace.levels, up);
		return var->varattno <= list_length(table->joinaliasvars) && carries(list_nth(table->joinaliasvars, var->varattno - 1), trace);
	}
	if (table->rtekind == RTE_SUBQUERY && table->subquery && (!table->inh || table->subquery->setOperations))
		query = table->subquery;
	else if (table->rtekind == RTE_CTE && (up += table->ctelevelsup) < list_length(trace.levels))
		query = with_query(list_nth(trace.levels, up), table->ctename);
	else if (table->rtekind != RTE_SUBQUERY)
		return false;
	/* The planner may have taken a union apart. Any column of the same type may then be the one. */
	return query ? output_carries(query, var->varattno, within(trace, up, query)) : var->vartype == trace.column->vartype;
}

static bool has_carrier(Node *node, Trace *trace) {
	if (node && IsA(node, Var))
		return var_carries((Var *)node, *trace);
	if (node && IsA(node, Query)) /* that of a SubLink */
		return output_carries((Query *)node, 1, within(*trace, 0, (Query *)node));
	return expression_tree_walker(node, has_carrier, trace);
}

static bool carries(Node *expression, Trace trace) { return has_carrier(expression, &trace); }

/* operands returns what a node compares, or NIL. */
static List *operands(Node *node) {
	switch (nodeTag(node)) {
	case T_OpExpr:
	case T_DistinctExpr:
		return exprType(node) == BOOLOID ? ((OpExpr *)node)->args : NIL;
	case T_NullIfExpr:
		return ((OpExpr *)node)->args;
	case T_FuncExpr:
		return exprType(node) == BOOLOID ? ((FuncExpr *)node)->args : NIL;
	case T_ScalarArrayOpExpr:
		return ((ScalarArrayOpExpr *)node)->args;
	case T_RowCompareExpr:
		return list_concat_copy(((RowCompareExpr *)node)->largs, ((RowCompareExpr *)node)->rargs);
	case T_CaseExpr:
		return list_make1(((CaseExpr *)node)->arg);
	case T_SubLink:
		return ((SubLink *)node)->testexpr ? list_make1(((SubLink *)node)->subselect) : NIL;
	case T_SubPlan:
		return ((SubPlan *)node)->args;
	default:
		return NIL;
	}
}

typedef bool (*Judge)(Node *node, Trace trace);

typedef struct Search {
	Trace trace;
	Judge judge;
} Search;

static bool search(Node *node, Search *outer) {
	if (!node)
		return false;
	Search inner = *outer;
	if (IsA(node, Query))
		inner.trace = within(inner.trace, 0, (Query *)node);
	if (IsA(node, SubLink) ||
		(IsA(node, JoinExpr) && (((JoinExpr *)node)->jointype == JOIN_SEMI || ((JoinExpr *)node)->jointype == JOIN_ANTI)))
		inner.trace.in_search = true;
	inner.trace.in_filter |= IsA(node, FromExpr);
	return inner.judge(node, inner.trace) ||
		(IsA(node, Query) ? query_tree_walker((Query *)node, search, &inner, QTW_IGNORE_JOINALIASES)
						  : expression_tree_walker(node, search, &inner));
}

static bool finds(Source *source, Var *column, Judge judge) {
	PlannerInfo *outermost = source->root;
	while (outermost->parent_root)
		outermost = outermost->parent_root;
	return search((Node *)outermost->parse, &(Search){{.source = source, .column = column}, judge});
}

static bool is_stored_column(Node *node, Trace trace) {
	RangeTblEntry *table = node && IsA(node, Var) ? table_of((Var *)node, trace) : NULL;
	return table && table->rtekind == RTE_RELATION;
}

/* is_quantity reports whether an expression is a number that is made of a figure, as a mean power is. */
static bool is_quantity(Node *expression, Trace trace) {
	bool is_number = TypeCategory(exprType(expression)) == TYPCATEGORY_NUMERIC;
	for (AttrNumber number = 1; is_number && number <= trace.source->rel->max_attr; number++) {
		trace.column = trace.source->columns[number].content == HOLDS_FIGURE ? ws_variable(trace.source, number) : NULL;
		if (trace.column && carries(expression, trace))
			return true;
	}
	return false;
}

static bool is_tested(Node *operand, Trace trace) {
	if (trace.in_filter && is_stored_column(operand, trace)) /* That is for its own scan to judge. */
		return false;
	return carries(operand, trace) && (IsA(operand, Query) || !is_quantity(operand, trace));
}

static bool compares(Node *node, Trace trace) {
	ListCell *cell;
	bool compares_rows = IsA(node, SetOperationStmt) && ((SetOperationStmt *)node)->op != SETOP_UNION;
	foreach (cell, compares_rows ? ((SetOperationStmt *)node)->colTypes : NIL)
		if (output_carries(linitial(trace.levels), foreach_current_index(cell) + 1, trace))
			return true;
	foreach (cell, operands(node))
		if (is_tested(lfirst(cell), trace))
			return true;
	return false;
}

bool ws_is_compared(Source *source, Var *column) { return finds(source, column, compares); }

/* pairs_rows reports whether a clause pairs the column with another table's. In a statement that changes a table, only that one counts. */
static bool pairs_rows(OpExpr *clause, Trace trace) {
	Query *level = linitial(trace.levels);
	for (int side = 0; side < 2 && list_length(clause->args) == 2; side++) {
		ListCell *cell;
		List *others = pull_vars_of_level(list_nth(clause->args, !side), 0);
		foreach (cell, carries(list_nth(clause->args, side), trace) ? others : NIL)
			if (IsA(lfirst(cell), Var) && (!level->resultRelation || lfirst_node(Var, cell)->varno == level->resultRelation))
				return true;
	}
	return false;
}

static bool selects(Node *node, Trace trace) {
	if (IsA(node, Aggref) || IsA(node, WindowFunc) || IsA(node, MergeAction))
		return carries(node, trace);
	if (IsA(node, OpExpr))
		return trace.in_filter && !trace.in_search && pairs_rows((OpExpr *)node, trace);
	Query *query = IsA(node, Query) ? (Query *)node : NULL;
	bool is_outermost = list_length(trace.levels) == 1;
	ListCell *cell;
	foreach (cell, query ? list_concat_copy(query->targetList, query->returningList) : NIL) {
		TargetEntry *entry = lfirst_node(TargetEntry, cell);
		bool sets_rows_apart = entry->ressortgroupref && (query->groupClause || query->distinctClause || query->hasWindowFuncs);
		if ((is_outermost || sets_rows_apart) &&
			(query->setOperations ? output_carries(query, entry->resno, trace) : carries((Node *)entry->expr, trace)))
			return true;
	}
	return false;
}

bool ws_is_selected(Source *source, Var *column) { return finds(source, column, selects); }
