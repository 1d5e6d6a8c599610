/* A plan has all of a request that is known before it runs, and the words in which EXPLAIN and errors describe it. */
#include "wattshed.h"

#include "catalog/pg_type.h"
#include "optimizer/planmain.h"
#include "optimizer/restrictinfo.h"
#include "optimizer/tlist.h"
#include "parser/parsetree.h"
#include "utils/ruleutils.h"

/* make_lone makes a column one of the only table, also if the query named it through a join. */
static void make_lone(Var *column) {
	column->varno = column->varnosyn = 1;
	column->varattnosyn = column->varattno;
}

/* spell_clauses returns the clauses as SQL. Of one that needs the rest of the plan, it names the columns. */
static char *spell_clauses(Source *source, Oid relation, List *clauses) {
	StringInfo words = makeStringInfo();
	ListCell *cell, *var;
	foreach (cell, clauses) {
		Node *clause = copyObject(lfirst(cell));
		appendStringInfoString(words, words->len ? " AND " : "");
		if (!ws_needs_plan(clause, source->rel->relids)) {
			foreach (var, pull_var_clause(clause, 0))
				make_lone(lfirst(var));
			appendStringInfoString(words, deparse_expression(clause, deparse_context_for(get_rel_name(relation), relation), false, false));
			continue;
		}
		appendStringInfoString(words, "(a test of");
		foreach (var, pull_var_clause(clause, PVC_RECURSE_PLACEHOLDERS))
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
			lappend(expressions, is_dropped ? (Node *)makeNullConst(INT4OID, -1, InvalidOid) : (Node *)ws_variable(source, number));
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
		appendStringInfo(json, ",\"must_not_split\":%s}", bms_is_member(i + 1, source->unclear) ? "true" : "false");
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

/* Clauses says what becomes of a scan's. A loose one is both pushed and local. Those in unpushed may cost rows that are fetched in vain. */
typedef struct Clauses {
	List *filters, *values;
	List *pushed, *local, *unpushed;
} Clauses;

static void add_filter(Clauses *clauses, Filter *filter) {
	StringInfo json = makeStringInfo();
	ws_append_column(json, filter->column);
	appendStringInfo(json, ",\"test\":\"%s\",\"or_null\":%s", filter->test, filter->or_null ? "true" : "false");
	appendStringInfo(json, ",\"more_days\":%d", filter->more_days);
	clauses->filters = lappend(clauses->filters, list_make3(makeString(json->data), makeInteger(list_length(filter->values)), filter->day));
	clauses->values = list_concat(clauses->values, filter->values);
}

static Clauses sort_clauses(Source *source, List *restrictions) {
	Clauses clauses = {0};
	ListCell *cell;
	foreach (cell, restrictions) {
		List *local = NIL, *found = ws_filters(source, list_make1(lfirst(cell)), &local);
		Filter *filter = found ? linitial(found) : NULL;
		clauses.local = list_concat(clauses.local, local);
		if (!filter || filter->column.content != HOLDS_TIME)
			clauses.unpushed = list_concat(clauses.unpushed, local);
		if (filter) {
			add_filter(&clauses, filter);
			clauses.pushed = lappend(clauses.pushed, lfirst_node(RestrictInfo, cell)->clause);
		}
	}
	return clauses;
}

ForeignScan *ws_plan(PlannerInfo *root, RelOptInfo *rel, Oid relation, ForeignPath *path, List *target, List *restrictions, Plan *outer) {
	Source *source = rel->fdw_private;
	Clauses clauses = sort_clauses(source, restrictions);
	char *pushed = spell_clauses(source, relation, clauses.pushed), *time_order = strVal(linitial(path->fdw_private));
	if (source->listing && bms_equal(PATH_REQ_OUTER(&path->path), rel->lateral_relids)) {
		add_filter(&clauses, ws_listing_filter(root, source->listing));
		pushed = psprintf("%s%s(meter is among those of %s)", pushed, pushed[0] ? " AND " : "",
			quote_identifier(planner_rt_fetch(source->listing->column->varno, root)->eref->aliasname));
	}
	StringInfo members = makeStringInfo(), words = makeStringInfo();
	appendStringInfo(members, "\"table\":\"%s\",\"merged\":%s,\"any_rows\":%s,\"first\":\"%s\",", ws_table_names[source->table],
		source->merged ? "true" : "false", may_stop_early(source, path) ? "true" : "false", time_order);
	appendStringInfo(members, "\"only_last\":%s,", source->only_last ? "true" : "false");
	appendStringInfoString(words, source->merged ? "merged rows" : source->only_last ? "last rows" : "single rows");
	if (time_order[0])
		appendStringInfo(words, ", %s first", time_order);
	List *contents = NIL;
	append_outputs(members, words, &contents, source);

	List *items = list_concat(list_make5(makeInteger(source->table), makeString(members->data), clauses.filters, source->grains, contents),
		list_make3(makeString(words->data), makeString(pushed), makeString(spell_clauses(source, relation, clauses.unpushed))));
	/* A row of an UPDATE may be checked again without the scan, from a copy. Only a join's clauses can then give another result. */
	List *joins = path->path.param_info ? extract_actual_clauses(path->path.param_info->ppi_clauses, false) : NIL;
	List *rechecks = root->rowMarks ? list_difference(clauses.pushed, list_difference(clauses.pushed, joins)) : NIL;
	return make_foreignscan(
		target, clauses.local, rel->relid, clauses.values, items, source->stored ? merged_target(source) : NIL, rechecks, outer);
}
