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
		!contain_volatile_functions(clauses) && !ws_needs_plan(clauses, rel->relids);
}

static void add_table(Listing *listing, RelOptInfo *rel, List *joins) {
	listing->tables = lappend_int(listing->tables, rel->relid);
	listing->clauses = list_concat(listing->clauses, extract_actual_clauses(list_concat(joins, rel->baserestrictinfo), false));
}

/* new_listing also takes in the tables that thin out the first by an inner join, as a town's streets do its customers. */
static Listing *new_listing(PlannerInfo *root, Var *column) {
	RelOptInfo *first = find_base_rel(root, column->varno);
	Listing *listing = palloc(sizeof(Listing));
	*listing = (Listing){.column = column, .rows = first->rows};
	add_table(listing, first, NIL);
	for (int i = 1; i < root->simple_rel_array_size; i++) {
		RelOptInfo *other = root->simple_rel_array[i];
		if (!other || other == first || other->reloptkind != RELOPT_BASEREL || !can_be_read_twice(root, other))
			continue;
		List *joins = generate_join_implied_equalities(root, bms_union(first->relids, other->relids), first->relids, other);
		SpecialJoinInfo sides = {.type = T_SpecialJoinInfo, .jointype = JOIN_INNER};
		sides.min_lefthand = sides.syn_lefthand = first->relids;
		sides.min_righthand = sides.syn_righthand = other->relids;
		double share = other->rows * clauselist_selectivity(root, extract_actual_clauses(joins, false), 0, JOIN_INNER, &sides);
		if (joins && share < 0.5 && !ws_needs_plan((Node *)extract_actual_clauses(joins, false), bms_union(first->relids, other->relids))) {
			add_table(listing, other, joins);
			listing->rows *= share;
		}
	}
	return listing;
}

/* joined_column returns the column of another table that a clause makes equal to the meter, or NULL. */
static Var *joined_column(Source *source, RestrictInfo *clause) {
	List *local = NIL;
	Filter *filter = linitial(ws_filters(source, list_make1(clause), &local));
	bool is_one_id = filter->column.content == HOLDS_METER && strcmp(filter->test, "=") == 0 && list_length(filter->values) == 1;
	Node *value = is_one_id && exprType(linitial(filter->values)) == TEXTOID ? linitial(filter->values) : NULL;
	while (value && IsA(value, RelabelType))
		value = (Node *)((RelabelType *)value)->arg;
	return value && IsA(value, Var) ? (Var *)value : NULL;
}

Listing *ws_listing(Source *source) {
	Listing *best = NULL;
	ListCell *cell;
	foreach (cell, ws_join_clauses(source)) {
		Var *column = joined_column(source, lfirst(cell));
		if (!column || !can_be_read_twice(source->root, find_base_rel(source->root, column->varno)))
			continue;
		Listing *listing = new_listing(source->root, column);
		best = !best || listing->rows < best->rows ? listing : best;
	}
	return best;
}

Filter *ws_listing_filter(PlannerInfo *root, Listing *listing) {
	Expr *id = (Expr *)makeRelabelType((Expr *)listing->column, TEXTOID, -1, listing->column->varcollid, COERCE_IMPLICIT_CAST);
	List *parts = copyObject(list_make2(id, make_ands_explicit(listing->clauses))), *from = NIL;
	Query *query = makeNode(Query);
	/* The tables get new numbers, which must not meet the old ones. */
	int offset = list_length(listing->tables);
	OffsetVarNodes((Node *)parts, offset, 0);
	ListCell *cell;
	foreach (cell, listing->tables) {
		RangeTblRef *table = makeNode(RangeTblRef);
		table->rtindex = foreach_current_index(cell) + 1;
		from = lappend(from, table);
		query->rtable = lappend(query->rtable, copyObject(planner_rt_fetch(lfirst_int(cell), root)));
		ChangeVarNodes((Node *)parts, lfirst_int(cell) + offset, table->rtindex, 0);
	}
	query->commandType = CMD_SELECT;
	query->jointree = makeFromExpr(from, lsecond(parts));
	query->targetList = list_make1(makeTargetEntry(linitial(parts), 1, pstrdup("meter"), false));
	SubLink *array = makeNode(SubLink);
	array->subLinkType = ARRAY_SUBLINK;
	array->subselect = (Node *)query;
	array->location = -1;
	return ws_new_filter((Column){HOLDS_METER, ""}, "=", SS_process_sublinks(root, (Node *)array, false));
}

bool ws_needs_plan(Node *e, Relids tables) {
	if (!e)
		return false;
	bool is_computed_elsewhere = IsA(e, Param) && ((Param *)e)->paramkind != PARAM_EXTERN;
	bool is_of_another_table = IsA(e, Var) && !bms_is_member(((Var *)e)->varno, tables);
	return is_computed_elsewhere || is_of_another_table || IsA(e, PlaceHolderVar) || IsA(e, SubPlan) || IsA(e, AlternativeSubPlan) ||
		expression_tree_walker(e, ws_needs_plan, tables);
}
