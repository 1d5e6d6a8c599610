/*
 * A query that groups by date_trunc('hour', time) cannot tell apart the points of one hour. A grain says so: it is a width or a period
 * of the calendar, on the clock of some zone. The reader picks a step that fits all of a query's grains, and PostgreSQL computes the
 * query's own expressions from each step's start.
 */
#include "wattshed.h"

#include "access/xact.h"
#include "catalog/pg_type.h"
#include "parser/scansup.h"
#include "pgtime.h"
#include "utils/datetime.h"

/* A zone is a name, or one of these. */
#define SESSION_ZONE ""
#define NO_ZONE "UTC"

/* A grain is a list, so that a plan can hold it. */
enum { GRAIN_MEMBERS, GRAIN_ZONE, GRAIN_SECONDS, GRAIN_TITLE };

static List *new_grain(char *members, const char *zone, int seconds, const char *step) {
	char *title = psprintf("each %s%s%s", step, zone[0] ? " in " : "", zone);
	return list_make4(makeString(members), makeString(pstrdup(zone)), makeInteger(seconds), makeString(title));
}

static List *fixed_grain(int64 seconds, int64 origin, const char *zone) {
	char *members = psprintf("\"seconds\":" INT64_FORMAT ",\"origin\":" INT64_FORMAT, seconds, origin);
	return new_grain(members, zone, seconds, seconds ? psprintf(INT64_FORMAT " s", seconds) : "row's time");
}

static List *calendar_grain(const char *period, int days, const char *zone) {
	return new_grain(psprintf("\"period\":\"%s\"", period), zone, days * SECS_PER_DAY, period);
}

List *ws_own_grain(void) { return fixed_grain(0, 0, NO_ZONE); }

static Oid function_of(Node *e) {
	return IsA(e, OpExpr) ? get_opcode(((OpExpr *)e)->opno) : IsA(e, FuncExpr) ? ((FuncExpr *)e)->funcid : InvalidOid;
}

static Node *argument(Node *e, int place) { return list_nth(IsA(e, OpExpr) ? ((OpExpr *)e)->args : ((FuncExpr *)e)->args, place); }

static bool is_constant(Node *e) { return IsA(e, Const) && !((Const *)e)->constisnull; }

static Datum constant(Node *e) { return ((Const *)e)->constvalue; }

static char *lower_case(const char *text) { return downcase_truncate_identifier(text, strlen(text), false); }

/* unit_of returns the DTK_ code of a unit, as date_trunc and extract read it, or -1. */
static int unit_of(Node *e) {
	if (!is_constant(e))
		return -1;
	char *name = lower_case(TextDatumGetCString(constant(e)));
	int unit, kind = DecodeUnits(0, name, &unit);
	if (kind == UNKNOWN_FIELD)
		kind = DecodeSpecial(0, name, &unit);
	return kind == UNITS || (kind == RESERV && unit == DTK_EPOCH) ? unit : -1;
}

/* whole_number returns a constant that is a positive integer, or 0. */
static int64 whole_number(Node *e) {
	if (!is_constant(e))
		return 0;
	Oid print;
	bool is_varying;
	getTypeOutputInfo(exprType(e), &print, &is_varying);
	char *rest;
	int64 number = strtoll(OidOutputFunctionCall(print, constant(e)), &rest, 10);
	rest += *rest == '.' ? 1 + strspn(rest + 1, "0") : 0;
	return *rest == '\0' && 0 < number && number <= PG_INT32_MAX ? number : 0;
}

static const char *zone_named(Node *e) {
	const char *name = is_constant(e) ? TextDatumGetCString(constant(e)) : "";
	return name[0] && strlen(name) <= TZ_STRLEN_MAX ? name : NULL;
}

/* clock_of returns the zone in which an expression shows the row's time, or NULL if it is something else. */
static const char *clock_of(Source *source, Node *e) {
	Oid function = function_of(e);
	if (function == F_TIMEZONE_TEXT_TIMESTAMPTZ)
		return ws_column(source, argument(e, 1)).content == HOLDS_TIME ? zone_named(argument(e, 0)) : NULL;
	Node *instant = function == F_TIMESTAMP_TIMESTAMPTZ ? argument(e, 0) : e;
	return ws_column(source, instant).content == HOLDS_TIME ? SESSION_ZONE : NULL;
}

static List *unit_grain(int unit, const char *zone) {
	switch (zone ? unit : -1) {
	case DTK_MINUTE:
		return fixed_grain(SECS_PER_MINUTE, 0, zone);
	case DTK_HOUR:
		return fixed_grain(SECS_PER_HOUR, 0, zone);
	case DTK_DAY:
	case DTK_DOW:
	case DTK_ISODOW:
	case DTK_DOY:
		return calendar_grain("day", 1, zone);
	case DTK_WEEK:
	case DTK_ISOYEAR:
		return calendar_grain("week", 7, zone);
	case DTK_MONTH:
	case DTK_QUARTER:
		return calendar_grain("month", 30, zone);
	case DTK_YEAR:
	case DTK_DECADE:
	case DTK_CENTURY:
		return calendar_grain("year", 365, zone);
	default:
		return NIL;
	}
}

static bool is_extraction(Node *e) {
	Oid f = function_of(e);
	return f == F_EXTRACT_TEXT_TIMESTAMPTZ || f == F_EXTRACT_TEXT_TIMESTAMP || f == F_DATE_PART_TEXT_TIMESTAMPTZ ||
		f == F_DATE_PART_TEXT_TIMESTAMP;
}

/* quotient_grain is for floor(extract(unit from time) / n), by which Grafana and Superset make steps. */
static List *quotient_grain(Source *source, Node *part, Node *divisor) {
	const char *zone = is_extraction(part) ? clock_of(source, argument(part, 1)) : NULL;
	int64 n = whole_number(divisor);
	if (!zone || !n)
		return NIL;
	int unit = unit_of(argument(part, 0));
	if (unit == DTK_EPOCH)
		return fixed_grain(n, 0, exprType(argument(part, 1)) == TIMESTAMPTZOID ? NO_ZONE : zone);
	bool fits = (unit == DTK_MINUTE || unit == DTK_SECOND) && 60 % n == 0;
	return fits ? fixed_grain(unit == DTK_MINUTE ? n * SECS_PER_MINUTE : n, 0, zone) : NIL;
}

static List *bin_grain(Node *stride, Node *origin, const char *zone) {
	if (!zone || !is_constant(stride) || !is_constant(origin) || TIMESTAMP_NOT_FINITE(DatumGetTimestamp(constant(origin))))
		return NIL;
	Interval *width = DatumGetIntervalP(constant(stride));
	int64 seconds = (int64)width->day * SECS_PER_DAY + width->time / USECS_PER_SEC, start = DatumGetTimestamp(constant(origin));
	bool is_whole = width->time % USECS_PER_SEC == 0 && start % USECS_PER_SEC == 0;
	if (width->month || !is_whole || seconds <= 0 || seconds > PG_INT32_MAX)
		return NIL;
	return fixed_grain(seconds, start / USECS_PER_SEC + UNIX_EPOCH_MICROS / USECS_PER_SEC, zone);
}

/* format_unit returns the finest unit in a format of to_char such as YYYY-MM-DD, or -1 if it has any other pattern. */
static int format_unit(Node *e) {
	static const struct {
		const char *pattern;
		int unit;
	} patterns[] = {{"YYYY", DTK_YEAR}, {"MM", DTK_MONTH}, {"DD", DTK_DAY}, {"HH24", DTK_HOUR}, {"MI", DTK_MINUTE}};
	const char *rest = is_constant(e) ? TextDatumGetCString(constant(e)) : "?";
	int finest = 0;
	while (*rest) {
		int i = 0;
		while (i < (int)lengthof(patterns) && strncmp(rest, patterns[i].pattern, strlen(patterns[i].pattern)) != 0)
			i++;
		if (i == lengthof(patterns))
			return -1;
		finest = Max(finest, i);
		rest += strlen(patterns[i].pattern);
		rest += strspn(rest, " -/.:0");
	}
	return patterns[finest].unit;
}

List *ws_grain(Source *source, Node *e) {
	if (is_extraction(e))
		return unit_grain(unit_of(argument(e, 0)), clock_of(source, argument(e, 1)));
	switch (function_of(e)) {
	case F_DATE_TIMESTAMPTZ:
	case F_DATE_TIMESTAMP:
		return unit_grain(DTK_DAY, clock_of(source, argument(e, 0)));
	case F_DATE_TRUNC_TEXT_TIMESTAMPTZ:
	case F_DATE_TRUNC_TEXT_TIMESTAMP:
		return unit_grain(unit_of(argument(e, 0)), clock_of(source, argument(e, 1)));
	case F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT:
		return clock_of(source, argument(e, 1)) ? unit_grain(unit_of(argument(e, 0)), zone_named(argument(e, 2))) : NIL;
	case F_TO_CHAR_TIMESTAMPTZ_TEXT:
	case F_TO_CHAR_TIMESTAMP_TEXT:
		return unit_grain(format_unit(argument(e, 1)), clock_of(source, argument(e, 0)));
	case F_DATE_BIN_INTERVAL_TIMESTAMPTZ_TIMESTAMPTZ:
		return bin_grain(argument(e, 0), argument(e, 2), clock_of(source, argument(e, 1)) ? NO_ZONE : NULL);
	case F_DATE_BIN_INTERVAL_TIMESTAMP_TIMESTAMP:
		return bin_grain(argument(e, 0), argument(e, 2), clock_of(source, argument(e, 1)));
	case F_FLOOR_NUMERIC:
	case F_FLOOR_FLOAT8: {
		Node *quotient = argument(e, 0);
		bool divides = function_of(quotient) == F_NUMERIC_DIV || function_of(quotient) == F_FLOAT8DIV;
		return divides ? quotient_grain(source, argument(quotient, 0), argument(quotient, 1)) : NIL;
	}
	default:
		return NIL;
	}
}

List *ws_date_grain(Source *source, Node *e, int *more_days) {
	Oid function = function_of(e);
	*more_days = 0;
	if (function == F_DATE_TIMESTAMPTZ || function == F_DATE_TIMESTAMP)
		return ws_grain(source, e);
	int unit = function == F_DATE_TRUNC_TEXT_TIMESTAMPTZ || function == F_DATE_TRUNC_TEXT_TIMESTAMP ? unit_of(argument(e, 0)) : -1;
	if (unit != DTK_DAY && unit != DTK_WEEK && unit != DTK_MONTH)
		return NIL;
	*more_days = unit == DTK_MONTH ? 30 : unit == DTK_WEEK ? 6 : 0;
	return unit_grain(DTK_DAY, clock_of(source, argument(e, 1)));
}

double ws_grain_seconds(List *grain) { return intVal(list_nth(grain, GRAIN_SECONDS)); }

const char *ws_grain_title(List *grain) { return strVal(list_nth(grain, GRAIN_TITLE)); }

/* find_zone reads a name as AT TIME ZONE does. */
static pg_tz *find_zone(const char *name) {
	int offset;
	pg_tz *zone;
	switch (DecodeTimezoneAbbrev(0, lower_case(name), &offset, &zone)) {
	case TZ:
	case DTZ:
		return pg_tzset_offset(-offset);
	case DYNTZ:
		ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("the meaning of the abbreviation \"%s\" has changed over time", name),
			errhint("Give the zone's full name, such as '%s'.", pg_get_timezone_name(zone)));
	}
	if (!(zone = pg_tzset(name)))
		ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("time zone \"%s\" not recognized", name));
	return zone;
}

/* append_zone sends the zone's offsets with its name, since only PostgreSQL's own rules say what the query means. */
static void append_zone(StringInfo json, pg_tz *zone) {
	const pg_time_t horizon = timestamptz_to_time_t(GetCurrentTransactionStartTimestamp()) + 20 * (pg_time_t)SECS_PER_YEAR;
	appendStringInfoString(json, "\"zone\":{\"name\":");
	escape_json(json, pg_get_timezone_name(zone));
	appendStringInfoString(json, ",\"offsets\":[");
	pg_time_t from = 0, until;
	for (bool changes = true; changes; from = until) {
		long offset, next_offset;
		int is_summer;
		int found = pg_next_dst_boundary(&from, &offset, &is_summer, &until, &next_offset, &is_summer, zone);
		if (found < 0)
			elog(ERROR, "the offsets of time zone \"%s\" cannot be read", pg_get_timezone_name(zone));
		changes = found && until < horizon;
		appendStringInfo(json, "[" INT64_FORMAT ",%ld]%s", (int64)from, offset, changes ? "," : "]}");
	}
}

void ws_append_session_zone(StringInfo json) { append_zone(json, session_timezone); }

void ws_append_grain(StringInfo json, List *grain) {
	const char *zone = strVal(list_nth(grain, GRAIN_ZONE));
	appendStringInfo(json, "{%s,", strVal(list_nth(grain, GRAIN_MEMBERS)));
	append_zone(json, strcmp(zone, SESSION_ZONE) == 0 ? session_timezone : find_zone(zone));
	appendStringInfoChar(json, '}');
}
