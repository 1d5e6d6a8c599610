/*
 * A clause is pushed if it compares a column with values that do not depend on the row. Those are computed when the scan starts, so
 * now(), parameters and the outer rows of a join all work.
 */
#include "wattshed.h"

#include "access/stratnum.h"
#include "catalog/pg_opfamily.h"
#include "catalog/pg_type.h"
#include "optimizer/clauses.h"
#include "utils/array.h"
#include "utils/date.h"
#include "utils/pg_locale.h"

#define DATETIME_BTREE_FAM_OID 434
#define FLOAT_BTREE_FAM_OID 1970

static const char *const tests[] = {[BTLessStrategyNumber] = "<",
	[BTLessEqualStrategyNumber] = "<=",
	[BTEqualStrategyNumber] = "=",
	[BTGreaterEqualStrategyNumber] = ">=",
	[BTGreaterStrategyNumber] = ">"};

Filter *ws_new_filter(Column column, const char *test, Node *value) {
	Filter *filter = palloc(sizeof(Filter));
	*filter = (Filter){.column = column, .test = test, .values = value ? list_make1(value) : NIL};
	return filter;
}

static bool is_known_at_start(Source *source, Node *value) {
	bool reads_the_row = bms_is_member(source->rel->relid, pull_varnos(source->root, value));
	return !reads_the_row && !contain_volatile_functions(value) && !contain_subplans(value);
}

static bool equals_by_bytes(Oid collation) { return OidIsValid(collation) && get_collation_isdeterministic(collation); }

/* strategy_of returns how an operator compares a column with a value of some type, or 0 if the cluster could not do the same. */
static int strategy_of(Content content, Oid operator, Oid collation, Oid type) {
	switch (content) {
	case HOLDS_METER:
	case HOLDS_LABEL:
	case HOLDS_FIELD: {
		int strategy = type == TEXTOID ? get_op_opfamily_strategy(operator, TEXT_BTREE_FAM_OID) : 0;
		if (strategy == BTEqualStrategyNumber)
			return equals_by_bytes(collation) ? strategy : 0;
		return strategy && content == HOLDS_METER && OidIsValid(collation) && lc_collate_is_c(collation) ? strategy : 0;
	}
	case HOLDS_TIME:
		return type == TIMESTAMPTZOID || type == TIMESTAMPOID || type == DATEOID
			? get_op_opfamily_strategy(operator, DATETIME_BTREE_FAM_OID)
			: 0;
	case HOLDS_TIME_NS:
		return type == INT8OID || type == INT4OID ? get_op_opfamily_strategy(operator, INTEGER_BTREE_FAM_OID) : 0;
	case HOLDS_VALUE:
		return type == FLOAT8OID ? get_op_opfamily_strategy(operator, FLOAT_BTREE_FAM_OID) : 0;
	case HOLDS_STEP:
		return get_opcode(operator) == F_INTERVAL_EQ && type == INTERVALOID ? BTEqualStrategyNumber : 0;
	default:
		return 0;
	}
}

/* by_date takes a comparison of the time's date, or of the start of its day, week or month, for one of dates. */
static Filter *by_date(Source *source, Node *subject, int strategy, Node *value) {
	Oid type = exprType(value);
	int more_days;
	List *day = ws_date_grain(source, subject, &more_days);
	if (!day || (type != DATEOID && type != exprType(subject)))
		return NULL;
	if (exprType(subject) != DATEOID) { /* The value's time of day is dropped, so its own date may pass. */
		strategy += strategy == BTLessStrategyNumber ? 1 : strategy == BTGreaterStrategyNumber ? -1 : 0;
		if (type != DATEOID)
			value = (Node *)makeFuncExpr(type == TIMESTAMPOID ? F_DATE_TIMESTAMP : F_DATE_TIMESTAMPTZ, DATEOID, list_make1(value),
				InvalidOid, InvalidOid, COERCE_EXPLICIT_CAST);
	}
	Filter *filter = ws_new_filter((Column){HOLDS_TIME, ""}, tests[strategy], value);
	filter->day = day;
	filter->more_days = more_days;
	filter->loose = true; /* Where clocks go back over midnight, even a date is not one range. */
	return filter;
}

/* for_table returns as much of a filter as the table can apply, or NULL. */
static Filter *for_table(Source *source, Filter *filter) {
	Content content = filter ? filter->column.content : HOLDS_NOTHING;
	if (content == HOLDS_VALUE) { /* The cluster can only find the meters that have such a value. */
		filter->loose = true;
		return source->table == READINGS ? filter : NULL;
	}
	if (source->table != LATEST || content != HOLDS_TIME)
		return filter;
	/* An end to the range would change which row is last. A start only leaves out the meters that have been silent since. */
	bool has_start = filter->test[0] != '<';
	filter->test = ">=";
	filter->loose = true;
	return has_start ? filter : NULL;
}

static Filter *comparison(Source *source, OpExpr *clause, bool commuted) {
	Node *subject = list_nth(clause->args, commuted), *value = list_nth(clause->args, !commuted);
	Column column = ws_column(source, subject);
	bool is_column = column.content != HOLDS_NOTHING;
	int strategy = strategy_of(is_column ? column.content : HOLDS_TIME, clause->opno, clause->inputcollid, exprType(value));
	if (!strategy || !is_known_at_start(source, value))
		return NULL;
	strategy = commuted ? BTMaxStrategyNumber + 1 - strategy : strategy;
	return for_table(source, is_column ? ws_new_filter(column, tests[strategy], value) : by_date(source, subject, strategy, value));
}

/* is_only_prefix reports whether the pattern's one wildcard is a % at its end. */
static bool is_only_prefix(Node *pattern) {
	if (!IsA(pattern, Const) || ((Const *)pattern)->constisnull)
		return false;
	const char *c = TextDatumGetCString(((Const *)pattern)->constvalue);
	while (*c && *c != '%' && *c != '_')
		c += c[0] == '\\' && c[1] ? 2 : 1;
	return strcmp(c, "%") == 0;
}

static Filter *prefix(Source *source, Oid function, List *args, Oid collation) {
	if (function != F_TEXTLIKE && function != F_STARTS_WITH)
		return NULL;
	Column column = ws_column(source, linitial(args));
	if (column.content != HOLDS_METER || !equals_by_bytes(collation) || !is_known_at_start(source, lsecond(args)))
		return NULL;
	Filter *filter = ws_new_filter(column, function == F_TEXTLIKE ? "like" : "starts with", lsecond(args));
	filter->loose = function == F_TEXTLIKE && !is_only_prefix(lsecond(args));
	return filter;
}

static bool is_text(Column column) { return ws_content_type(column.content) == TEXTOID; }

static Filter *membership(Source *source, ScalarArrayOpExpr *clause) {
	Column column = ws_column(source, linitial(clause->args));
	Node *array = lsecond(clause->args);
	Oid type = get_element_type(exprType(array));
	bool is_equality = strategy_of(column.content, clause->opno, clause->inputcollid, type) == BTEqualStrategyNumber;
	if (!clause->useOr || !is_equality || !(is_text(column) || type == TIMESTAMPTZOID) || !is_known_at_start(source, array))
		return NULL;
	Filter *filter = ws_new_filter(column, "=", array);
	filter->loose = !is_text(column); /* Of a list of times, the cluster takes only the first and the last. */
	return for_table(source, filter);
}

static Filter *absence(Source *source, NullTest *clause) {
	Column column = ws_column(source, (Node *)clause->arg);
	if (clause->nulltesttype != IS_NULL || column.content != HOLDS_LABEL)
		return NULL;
	Filter *filter = ws_new_filter(column, "=", NULL);
	filter->or_null = true;
	return filter;
}

static Filter *filter_of(Source *source, Node *clause);

static bool is_same(Column a, Column b) { return a.content == b.content && strcmp(a.name, b.name) == 0; }

/* alternatives takes an OR of equalities on one column for a list. */
static Filter *alternatives(Source *source, List *arms) {
	Filter *all = NULL;
	ListCell *cell;
	foreach (cell, arms) {
		Filter *arm = filter_of(source, lfirst(cell));
		if (!arm || !is_text(arm->column) || strcmp(arm->test, "=") != 0)
			return NULL;
		if (!all)
			all = ws_new_filter(arm->column, "=", NULL);
		if (!is_same(arm->column, all->column))
			return NULL;
		all->values = list_concat(all->values, arm->values);
		all->or_null |= arm->or_null;
	}
	return all;
}

/* outside_band takes an OR such as voltage < 207 OR voltage > 253. */
static Filter *outside_band(Source *source, List *arms) {
	Filter *low = filter_of(source, linitial(arms)), *high = filter_of(source, llast(arms));
	if (list_length(arms) != 2 || !low || !high || low->column.content != HOLDS_VALUE || !is_same(low->column, high->column))
		return NULL;
	if (low->test[0] == '>') {
		Filter *other = low;
		low = high;
		high = other;
	}
	if (low->test[0] != '<' || high->test[0] != '>')
		return NULL;
	low->test = "outside";
	low->values = list_concat(low->values, high->values);
	return low;
}

static Filter *filter_of(Source *source, Node *clause) {
	switch (nodeTag(clause)) {
	case T_OpExpr: {
		OpExpr *op = (OpExpr *)clause;
		if (list_length(op->args) != 2)
			return NULL;
		Filter *filter = comparison(source, op, false);
		filter = filter ? filter : comparison(source, op, true);
		return filter ? filter : prefix(source, get_opcode(op->opno), op->args, op->inputcollid);
	}
	case T_FuncExpr:
		return prefix(source, ((FuncExpr *)clause)->funcid, ((FuncExpr *)clause)->args, ((FuncExpr *)clause)->inputcollid);
	case T_ScalarArrayOpExpr:
		return membership(source, (ScalarArrayOpExpr *)clause);
	case T_NullTest:
		return absence(source, (NullTest *)clause);
	case T_BoolExpr: {
		if (!is_orclause(clause))
			return NULL;
		Filter *list = alternatives(source, ((BoolExpr *)clause)->args);
		return list ? list : outside_band(source, ((BoolExpr *)clause)->args);
	}
	default:
		return NULL;
	}
}

List *ws_filters(Source *source, List *restrictions, List **local) {
	List *filters = NIL;
	ListCell *cell;
	foreach (cell, restrictions) {
		RestrictInfo *restriction = lfirst_node(RestrictInfo, cell);
		if (restriction->pseudoconstant) /* The planner checks it above the scan. */
			continue;
		Filter *filter = filter_of(source, (Node *)restriction->clause);
		if (filter)
			filters = lappend(filters, filter);
		if (!filter || filter->loose)
			*local = lappend(*local, restriction->clause);
	}
	return filters;
}

static TimestampTz instant_of(Datum value, Oid type) {
	int overflow; /* The result is then infinite. */
	if (type == DATEOID)
		return date2timestamptz_opt_overflow(DatumGetDateADT(value), &overflow);
	return type == TIMESTAMPOID ? timestamp2timestamptz_opt_overflow(DatumGetTimestamp(value), &overflow) : DatumGetTimestampTz(value);
}

static void append_text(StringInfo json, const char *text) {
	if (json->data[json->len - 1] != '[')
		appendStringInfoChar(json, ',');
	escape_json(json, text);
}

static void append_number(StringInfo json, int64 number) { append_text(json, psprintf(INT64_FORMAT, number)); }

/*
 * ws_append_values adds a value to a JSON array of strings. An array gives its elements, a time its Unix microseconds, and an interval
 * its months, days and microseconds. A day is counted from the Unix epoch.
 */
void ws_append_values(StringInfo json, Datum value, Oid type, bool is_day) {
	if (is_day) {
		append_number(json, DatumGetDateADT(value) + UNIX_EPOCH_MICROS / USECS_PER_DAY);
		return;
	}
	switch (type) {
	case TEXTOID:
		append_text(json, TextDatumGetCString(value));
		break;
	case TEXTARRAYOID:
	case TIMESTAMPTZARRAYOID: {
		ArrayIterator elements = array_create_iterator(DatumGetArrayTypeP(value), 0, NULL);
		for (bool is_null; array_iterate(elements, &value, &is_null);)
			if (!is_null)
				ws_append_values(json, value, type == TEXTARRAYOID ? TEXTOID : TIMESTAMPTZOID, false);
		break;
	}
	case INT8OID:
	case INT4OID:
		append_number(json, type == INT8OID ? DatumGetInt64(value) : DatumGetInt32(value));
		break;
	case FLOAT8OID:
		append_text(json, psprintf("%.17g", DatumGetFloat8(value)));
		break;
	case INTERVALOID:
		append_number(json, DatumGetIntervalP(value)->month);
		append_number(json, DatumGetIntervalP(value)->day);
		append_number(json, DatumGetIntervalP(value)->time);
		break;
	default:
		append_number(json, Min(instant_of(value, type), PG_INT64_MAX - UNIX_EPOCH_MICROS) + UNIX_EPOCH_MICROS);
	}
}
