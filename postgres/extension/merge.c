/*
 * Most queries cannot tell a table's rows from fewer, merged ones: they look only at keys, such as the meter, a label or a grain of time,
 * and at aggregates that can be finished from partial ones. The stores then merge all the rows that agree in those keys.
 *
 * PostgreSQL offers a wrapper only whole aggregations of its own tables. So this file decides earlier, when the table is sized, and points
 * the query's aggregates at the stores' partial results: max(load) becomes the greatest of the stored maxima, and count(*) the sum of the
 * stored counts. The planner then goes on as usual, so joins, FILTER, DISTINCT and grouping sets need nothing more.
 */
#include "wattshed.h"

#include "access/htup_details.h"
#include "catalog/pg_aggregate.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "optimizer/placeholder.h"
#include "utils/syscache.h"

PG_FUNCTION_INFO_V1(wattshed_stored);

/* wattshed_stored only names a partial result in EXPLAIN. The scan gives its value. */
Datum wattshed_stored(PG_FUNCTION_ARGS) {
	ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("wattshed_stored cannot be called"));
}

PG_FUNCTION_INFO_V1(wattshed_finite);

/* wattshed_finite guards a factor of a sum. An infinite one would need the sign of each point. */
Datum wattshed_finite(PG_FUNCTION_ARGS) {
	if (isinf(PG_GETARG_FLOAT8(0)))
		ereport(ERROR, errcode(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE), errmsg("a sum of the cluster's values has an infinite factor"),
			errhint("Leave out the rows that have it."));
	return PG_GETARG_DATUM(0);
}

/* Uses is what a query looks at. */
typedef struct Uses {
	Source *source;
	Bitmapset *attributes;
	List *grains;
	/* matters_how_many is clear if the table's rows are only tested for being there. */
	bool matters_how_many;
} Uses;

static void note_attribute(Uses *uses, Node *var) { pull_varattnos(var, uses->source->rel->relid, &uses->attributes); }

/* is_key reports whether merged rows can keep apart all the values of a column. */
static bool is_key(Source *source, Content content) {
	bool is_steps_start = content == HOLDS_TIME && source->table != READINGS;
	return content == HOLDS_METER || content == HOLDS_LABEL || content == HOLDS_FIELD || content == HOLDS_STEP || is_steps_start;
}

static void note_key(Uses *uses, Var *var) {
	note_attribute(uses, (Node *)var);
	if (ws_column(uses->source, (Node *)var).content == HOLDS_TIME)
		uses->grains = list_append_unique(uses->grains, ws_own_grain());
}

static Node *sole_argument(Aggref *aggregate) {
	return list_length(aggregate->args) == 1 ? (Node *)linitial_node(TargetEntry, aggregate->args)->expr : NULL;
}

static bool is_plain(Aggref *aggregate) { return !aggregate->aggdistinct && !aggregate->aggorder; }

static bool counts_rows(Aggref *aggregate) {
	Node *argument = sole_argument(aggregate);
	bool is_never_null = argument && IsA(argument, Const) && !((Const *)argument)->constisnull;
	return aggregate->aggfnoid == F_COUNT_ || (aggregate->aggfnoid == F_COUNT_ANY && is_never_null);
}

/* partial_of returns the partial result from which an aggregate of readings can be finished. */
static Column partial_of(Source *source, Aggref *aggregate) {
	static const struct {
		Oid function;
		Content of, partial;
	} partials[] = {{F_COUNT_ANY, HOLDS_METER, HOLDS_POINTS}, {F_COUNT_ANY, HOLDS_TIME, HOLDS_POINTS},
		{F_COUNT_ANY, HOLDS_VALUE, HOLDS_COUNT}, {F_MIN_FLOAT8, HOLDS_VALUE, HOLDS_MIN}, {F_MAX_FLOAT8, HOLDS_VALUE, HOLDS_MAX},
		{F_AVG_FLOAT8, HOLDS_VALUE, HOLDS_MEAN_STATE}};
	if (source->table != READINGS || !is_plain(aggregate))
		return (Column){HOLDS_NOTHING, ""};
	Column column = ws_column(source, sole_argument(aggregate));
	for (size_t i = 0; i < lengthof(partials); i++)
		if (partials[i].function == aggregate->aggfnoid && partials[i].of == column.content)
			return (Column){partials[i].partial, column.name};
	return (Column){counts_rows(aggregate) ? HOLDS_POINTS : HOLDS_NOTHING, ""};
}

/* merges_alike reports whether an aggregate does to a column just what merging does. */
static bool merges_alike(Source *source, Aggref *aggregate) {
	switch (is_plain(aggregate) ? ws_column(source, sole_argument(aggregate)).content : HOLDS_NOTHING) {
	case HOLDS_POINTS:
	case HOLDS_COUNT:
		return aggregate->aggfnoid == F_SUM_INT8;
	case HOLDS_MIN:
		return aggregate->aggfnoid == F_MIN_FLOAT8;
	case HOLDS_MAX:
		return aggregate->aggfnoid == F_MAX_FLOAT8;
	case HOLDS_ESTIMATED:
		return aggregate->aggfnoid == F_BOOL_OR;
	default:
		return false;
	}
}

static bool is_zero(Node *e) { return IsA(e, Const) && (((Const *)e)->constisnull || DatumGetFloat8(((Const *)e)->constvalue) == 0); }

/* Terms takes apart the argument of a sum. It has the places of the columns that add up, and of what multiplies them. factors has all that
 * it looks at but those columns. */
typedef struct Terms {
	List *places, *multipliers, *factors;
} Terms;

/* adds_up reports whether the sum of an expression is that expression of the sums, as with load * price, or a CASE of such products. */
static bool adds_up(Source *source, Node **place, Terms *terms) {
	check_stack_depth();
	Node *e = *place;
	Content content = IsA(e, Var) ? ws_column(source, e).content : HOLDS_NOTHING;
	if (content == HOLDS_VALUE || content == HOLDS_SUM || content == HOLDS_FIGURE) {
		terms->places = lappend(terms->places, place);
		return true;
	}
	if (IsA(e, CaseExpr)) {
		CaseExpr *cases = (CaseExpr *)e;
		terms->factors = lappend(terms->factors, cases->arg);
		ListCell *cell;
		foreach (cell, cases->args) {
			terms->factors = lappend(terms->factors, lfirst_node(CaseWhen, cell)->expr);
			if (!adds_up(source, (Node **)&lfirst_node(CaseWhen, cell)->result, terms))
				return false;
		}
		return adds_up(source, (Node **)&cases->defresult, terms);
	}
	Oid function = IsA(e, OpExpr) ? get_opcode(((OpExpr *)e)->opno) : InvalidOid;
	if (function != F_FLOAT8MUL && function != F_FLOAT8DIV)
		return is_zero(e);
	List *operands = ((OpExpr *)e)->args;
	Terms left = {0};
	int side = !adds_up(source, (Node **)&linitial(operands), &left);
	if (side == 0) {
		terms->places = list_concat(terms->places, left.places);
		terms->multipliers = list_concat(terms->multipliers, left.multipliers);
		terms->factors = list_concat(terms->factors, left.factors);
	} else if (function == F_FLOAT8DIV || !adds_up(source, (Node **)&lsecond(operands), terms))
		return false;
	Node **factor = (Node **)&lfirst(list_nth_cell(operands, !side));
	terms->factors = lappend(terms->factors, *factor);
	if (IsA(*factor, Const) && !((Const *)*factor)->constisnull && isinf(DatumGetFloat8(((Const *)*factor)->constvalue)))
		return false;
	if (function == F_FLOAT8MUL && !IsA(*factor, Const))
		terms->multipliers = lappend(terms->multipliers, factor);
	return true;
}

static bool sums_terms(Source *source, Aggref *aggregate, Terms *terms) {
	return aggregate->aggfnoid == F_SUM_FLOAT8 && is_plain(aggregate) &&
		adds_up(source, (Node **)&linitial_node(TargetEntry, aggregate->args)->expr, terms);
}

/* ignores_repeats is true of DISTINCT, and of the aggregates that pick an extreme. */
static bool ignores_repeats(Aggref *aggregate) {
	HeapTuple row = SearchSysCache1(AGGFNOID, ObjectIdGetDatum(aggregate->aggfnoid));
	if (!HeapTupleIsValid(row))
		elog(ERROR, "aggregate %u is not in the catalog", aggregate->aggfnoid);
	bool picks_extreme = OidIsValid(((Form_pg_aggregate)GETSTRUCT(row))->aggsortop);
	ReleaseSysCache(row);
	return picks_extreme || aggregate->aggdistinct;
}

/* tells_apart reports whether an expression would show that rows were merged. Otherwise it notes what that looks at. */
static bool tells_apart(Node *e, Uses *uses) {
	Source *source = uses->source;
	if (!e)
		return false;
	if (IsA(e, Aggref) && uses->matters_how_many) {
		Aggref *aggregate = (Aggref *)e;
		Terms terms = {0};
		if (sums_terms(source, aggregate, &terms)) {
			ListCell *place;
			foreach (place, source->table == READINGS ? NIL : terms.places)
				note_attribute(uses, *(Node **)lfirst(place));
			return tells_apart((Node *)lappend(terms.factors, aggregate->aggfilter), uses);
		}
		if (merges_alike(source, aggregate))
			note_attribute(uses, sole_argument(aggregate));
		if (merges_alike(source, aggregate) || partial_of(source, aggregate).content != HOLDS_NOTHING)
			return tells_apart((Node *)aggregate->aggfilter, uses);
		if (!ignores_repeats(aggregate))
			return true;
	}
	List *grain = ws_grain(source, e);
	if (grain) {
		note_attribute(uses, e);
		uses->grains = list_append_unique(uses->grains, grain);
		return false;
	}
	if (IsA(e, Var) && ((Var *)e)->varno == (int)source->rel->relid) {
		note_key(uses, (Var *)e);
		return !is_key(source, ws_column(source, e).content);
	}
	return expression_tree_walker(e, tells_apart, uses);
}

/* joins_tell_apart looks at what the joins need of the table, which must be whole keys. */
static bool joins_tell_apart(Uses *uses) {
	RelOptInfo *rel = uses->source->rel;
	ListCell *cell;
	foreach (cell, rel->reltarget->exprs)
		if (IsA(lfirst(cell), Var) && ws_is_joined(uses->source, lfirst(cell)) && tells_apart(lfirst(cell), uses))
			return true;
	foreach (cell, uses->source->root->placeholder_list)
		if (tells_apart((Node *)lfirst_node(PlaceHolderInfo, cell)->ph_var, uses))
			return true;
	return false;
}

static bool is_only_tested(Source *source) {
	ListCell *cell;
	foreach (cell, source->root->join_info_list) {
		SpecialJoinInfo *join = lfirst(cell);
		if ((join->jointype == JOIN_SEMI || join->jointype == JOIN_ANTI) && bms_is_member(source->rel->relid, join->syn_righthand))
			return true;
	}
	return false;
}

bool ws_is_volatile(PlannerInfo *root) {
	ListCell *cell;
	foreach (cell, root->glob->subroots) /* Subqueries in expressions have been planned, and are no longer in the query's tree. */
		if (lfirst(cell) && contain_volatile_functions((Node *)lfirst_node(PlannerInfo, cell)->parse))
			return true;
	return contain_volatile_functions((Node *)root->parse);
}

static bool collapses_rows(Query *query) {
	bool is_grouped = query->hasAggs || query->groupClause || query->groupingSets;
	return is_grouped || (query->distinctClause && !query->hasDistinctOn && !query->hasWindowFuncs);
}

static Oid own_function(Source *source, const char *name, Oid argument) {
	Oid handler = GetForeignDataWrapper(GetForeignServer(source->rel->serverid)->fdwid)->fdwhandler;
	Oid function = GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, PointerGetDatum(name), PointerGetDatum(buildoidvector(&argument, 1)),
		ObjectIdGetDatum(get_func_namespace(handler)));
	if (!OidIsValid(function))
		elog(ERROR, "the extension lacks its function %s", name);
	return function;
}

/* stored returns the placeholder by which a partial result rises from the scan through any joins. */
static Expr *stored(Source *source, Column partial) {
	ListCell *column, *placeholder;
	forboth (column, source->stored_columns, placeholder, source->stored)
		if (((Column *)lfirst(column))->content == partial.content && strcmp(((Column *)lfirst(column))->name, partial.name) == 0)
			return copyObject(lfirst(placeholder));
	char *title = psprintf("%s%s%s", ws_content_name(partial.content), partial.name[0] ? " of " : "", partial.name);
	Const *named = makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1, CStringGetTextDatum(title), false, false);
	FuncExpr *call = makeFuncExpr(own_function(source, "wattshed_stored", TEXTOID), ws_content_type(partial.content), list_make1(named),
		InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL);
	PlaceHolderVar *added = make_placeholder_expr(source->root, (Expr *)call, bms_copy(source->rel->relids));
	find_placeholder_info(source->root, added, true)->ph_needed = bms_make_singleton(0);
	source->stored = lappend(source->stored, added);
	source->stored_columns = lappend(source->stored_columns, memcpy(palloc(sizeof(Column)), &partial, sizeof(Column)));
	return (Expr *)copyObject(added);
}

/* or_one is for a row that an outer join has made up. It has no stored count, and is one row. */
static Expr *or_one(Expr *count) {
	CoalesceExpr *either = makeNode(CoalesceExpr);
	either->coalescetype = INT8OID;
	either->args = list_make2(count, makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(1), false, FLOAT8PASSBYVAL));
	either->location = -1;
	return (Expr *)either;
}

static void guard_factor(Source *source, Node **factor) {
	Oid guard = own_function(source, "wattshed_finite", FLOAT8OID);
	if (!IsA(*factor, FuncExpr) || ((FuncExpr *)*factor)->funcid != guard)
		*factor = (Node *)makeFuncExpr(guard, FLOAT8OID, list_make1(*factor), InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL);
}

/* finish_partials changes aggregates in place, since the planner has pointers to the expressions around them. Their types stay. */
static bool finish_partials(Node *e, Source *source) {
	if (!e || !IsA(e, Aggref))
		return e && expression_tree_walker(e, finish_partials, source);
	Aggref *aggregate = (Aggref *)e;
	Terms terms = {0};
	ListCell *cell;
	bool is_sum = sums_terms(source, aggregate, &terms);
	foreach (cell, is_sum ? terms.multipliers : NIL)
		guard_factor(source, lfirst(cell));
	foreach (cell, is_sum && source->table == READINGS ? terms.places : NIL) {
		Node **place = lfirst(cell);
		*place = (Node *)stored(source, (Column){HOLDS_SUM, ws_column(source, *place).name});
	}
	Column partial = partial_of(source, aggregate);
	if (partial.content == HOLDS_NOTHING)
		return false;
	Oid type = ws_content_type(partial.content);
	Expr *argument = counts_rows(aggregate) ? or_one(stored(source, partial)) : stored(source, partial);
	if (type != FLOAT8OID)
		aggregate->aggfnoid = own_function(source, type == INT8OID ? "wattshed_count" : "wattshed_avg", type);
	aggregate->args = list_make1(makeTargetEntry(argument, 1, NULL, false));
	aggregate->aggargtypes = list_make1_oid(type);
	aggregate->inputcollid = InvalidOid;
	aggregate->aggstar = false;
	return false;
}

static void finish_all_partials(Source *source) {
	finish_partials((Node *)source->root->processed_tlist, source);
	finish_partials(source->root->parse->havingQual, source);
	/* The keys of ORDER BY are copies. */
	ListCell *class, *member;
	foreach (class, source->root->eq_classes)
		foreach (member, ((EquivalenceClass *)lfirst(class))->ec_members)
			finish_partials((Node *)((EquivalenceMember *)lfirst(member))->em_expr, source);
}

void ws_merge(Source *source) {
	PlannerInfo *root = source->root;
	RelOptInfo *rel = source->rel;
	Uses uses = {.source = source, .matters_how_many = !is_only_tested(source)};
	bool can_be_merged = source->table <= ENERGY && rel->reloptkind == RELOPT_BASEREL && root->parse->commandType == CMD_SELECT;
	if (!can_be_merged || (uses.matters_how_many && !collapses_rows(root->parse)) || ws_is_volatile(root))
		return;
	if (tells_apart((Node *)root->processed_tlist, &uses) || tells_apart(root->parse->havingQual, &uses) ||
		tells_apart((Node *)source->local, &uses) || joins_tell_apart(&uses))
		return;

	source->merged = true;
	source->grains = uses.grains;
	source->needed = uses.attributes;
	if (uses.matters_how_many)
		finish_all_partials(source);
	ListCell *cell;
	foreach (cell, rel->reltarget->exprs)
		if (IsA(lfirst(cell), Var) && !ws_is_needed(source, ((Var *)lfirst(cell))->varattno))
			rel->reltarget->exprs = foreach_delete_current(rel->reltarget->exprs, cell);
	rel->reltarget->exprs = list_concat(rel->reltarget->exprs, source->stored);
}
