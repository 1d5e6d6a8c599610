/*
 * A join tells which meters are wanted, in one of two ways. With a few rows on the other side, the scan starts again for each. With many,
 * that would be a request for each, so the other table is read once more beforehand, and its ids are sent as a list.
 */
#include "wattshed.h"

#include "catalog/pg_class.h"
#include "catalog/pg_type.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/restrictinfo.h"
#include "optimizer/subselect.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"

static bool is_member_at(PlannerInfo *root, RelOptInfo *rel, EquivalenceClass *class, EquivalenceMember *member, void *number) {
	Node *expression = strip_implicit_coercions((Node *)member->em_expr);
	return IsA(expression, Var) && ((Var *)expression)->varattno == *(AttrNumber *)number;
}

List *ws_join_clauses(Source *source) {
	RelOptInfo *rel = source->rel;
	List *clauses = list_copy(rel->joininfo), *local = NIL;
	for (AttrNumber number = 1; rel->has_eclass_joins && number <= rel->max_attr; number++)
		clauses = list_concat(
			clauses, generate_implied_equalities_for_column(source->root, rel, is_member_at, &number, rel->lateral_referencers));
	ListCell *cell;
	foreach (cell, clauses)
		if (!join_clause_is_movable_to(lfirst(cell), rel) || !ws_filters(source, list_make1(lfirst(cell)), &local))
			clauses = foreach_delete_current(clauses, cell);
	return clauses;
}

/* can_be_read_twice reports whether a table is sure to give the same rows again, and to show no more to the user's functions. */
static bool can_be_read_twice(PlannerInfo *root, RelOptInfo *rel) {
	RangeTblEntry *entry = planner_rt_fetch(rel->relid, root);
	bool is_stored = entry->rtekind == RTE_RELATION && (entry->relkind == RELKIND_RELATION || entry->relkind == RELKIND_MATVIEW);
	Node *clauses = (Node *)extract_actual_clauses(rel->baserestrictinfo, false);
	return is_stored && !entry->inh && !entry->tablesample && !entry->securityQuals && !root->rowMarks &&
		!contain_volatile_functions(clauses) && !ws_needs_plan(clauses, rel);
}

Var *ws_listing_column(Source *source, double *rows) {
	Var *best = NULL;
	ListCell *cell;
	foreach (cell, ws_join_clauses(source)) {
		List *local = NIL;
		Filter *filter = linitial(ws_filters(source, list_make1(lfirst(cell)), &local));
		bool is_one_id = filter->column.content == HOLDS_METER && strcmp(filter->test, "=") == 0 && list_length(filter->values) == 1;
		Node *value = is_one_id && exprType(linitial(filter->values)) == TEXTOID ? linitial(filter->values) : NULL;
		while (value && IsA(value, RelabelType))
			value = (Node *)((RelabelType *)value)->arg;
		RelOptInfo *other = value && IsA(value, Var) ? find_base_rel(source->root, ((Var *)value)->varno) : NULL;
		if (other && can_be_read_twice(source->root, other) && (!best || other->rows < *rows)) {
			best = (Var *)value;
			*rows = other->rows;
		}
	}
	return best;
}

Filter *ws_listing_filter(Source *source, Var *column) {
	PlannerInfo *root = source->root;
	Expr *clauses = make_ands_explicit(extract_actual_clauses(find_base_rel(root, column->varno)->baserestrictinfo, false));
	Expr *id = (Expr *)makeRelabelType((Expr *)column, TEXTOID, -1, column->varcollid, COERCE_IMPLICIT_CAST);
	List *parts = copyObject(list_make2(id, clauses));
	ChangeVarNodes((Node *)parts, column->varno, 1, 0);

	RangeTblRef *table = makeNode(RangeTblRef);
	table->rtindex = 1;
	Query *query = makeNode(Query);
	query->commandType = CMD_SELECT;
	query->rtable = list_make1(copyObject(planner_rt_fetch(column->varno, root)));
	query->jointree = makeFromExpr(list_make1(table), lsecond(parts));
	query->targetList = list_make1(makeTargetEntry(linitial(parts), 1, pstrdup("meter"), false));
	SubLink *array = makeNode(SubLink);
	array->subLinkType = ARRAY_SUBLINK;
	array->subselect = (Node *)query;
	array->location = -1;
	return ws_new_filter((Column){HOLDS_METER, ""}, "=", SS_process_sublinks(root, (Node *)array, false));
}

bool ws_needs_plan(Node *e, RelOptInfo *rel) {
	if (!e)
		return false;
	bool is_computed_elsewhere = IsA(e, Param) && ((Param *)e)->paramkind != PARAM_EXTERN;
	bool is_of_another_table = IsA(e, Var) && ((Var *)e)->varno != (int)rel->relid;
	return is_computed_elsewhere || is_of_another_table || IsA(e, PlaceHolderVar) || IsA(e, SubPlan) || IsA(e, AlternativeSubPlan) ||
		expression_tree_walker(e, ws_needs_plan, rel);
}
