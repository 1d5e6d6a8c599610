/*
 * The planner's main choice is between one read of many meters and a read for each row of another table. These estimates know only what
 * the filters say, and take the fleet to be large, since a needless read of all of it is the dearer mistake.
 */
#include "wattshed.h"

#include "access/xact.h"
#include "catalog/pg_type.h"
#include "optimizer/cost.h"
#include "utils/selfuncs.h"

#define FLEET_METERS 2e6
#define METERS_OF_A_NAME 1e3 /* a prefix, a range or a label's value */
#define POINT_SECONDS 60.0
#define BUCKET_SECONDS 300.0
#define HISTORY_SECONDS (30.0 * SECS_PER_DAY)

/* A request takes about a millisecond, and the stores read a point in a fiftieth of the time that PostgreSQL takes for a row. */
#define REQUEST_COST (10000 * cpu_tuple_cost)
#define POINT_COST (cpu_tuple_cost / 50)

static double count_values(Filter *filter) {
	double count = filter->or_null;
	ListCell *cell;
	foreach (cell, filter->values)
		count += type_is_array(exprType(lfirst(cell))) ? estimate_array_length(lfirst(cell)) : 1;
	return count;
}

static double count_meters(List *filters) {
	double meters = FLEET_METERS;
	ListCell *cell;
	foreach (cell, filters) {
		Filter *filter = lfirst(cell);
		bool lists_meters = filter->column.content == HOLDS_METER && strcmp(filter->test, "=") == 0;
		if (filter->column.content == HOLDS_METER || filter->column.content == HOLDS_LABEL)
			meters = Min(meters, count_values(filter) * (lists_meters ? 1 : METERS_OF_A_NAME));
	}
	return Max(meters, 1);
}

static double count_seconds(Source *source, List *filters) {
	double to = GetCurrentTransactionStartTimestamp(), from = -INFINITY, most = INFINITY;
	ListCell *cell;
	foreach (cell, filters) {
		Filter *filter = lfirst(cell);
		if (filter->column.content != HOLDS_TIME && filter->column.content != HOLDS_TIME_NS)
			continue;
		Const *bound = (Const *)estimate_expression_value(source->root, linitial(filter->values));
		if (!IsA(bound, Const) || bound->constisnull || bound->consttype != TIMESTAMPTZOID) {
			most = SECS_PER_DAY;
			continue;
		}
		from = filter->test[0] == '<' ? from : Max(from, DatumGetTimestampTz(bound->constvalue));
		to = filter->test[0] == '>' ? to : Min(to, DatumGetTimestampTz(bound->constvalue));
	}
	double seconds = isinf(from) ? HISTORY_SECONDS : Min((to - from) / USECS_PER_SEC, 100 * HISTORY_SECONDS);
	return Max(Min(seconds, most), 1);
}

static double count_rows(Source *source, double meters, double seconds) {
	double step = source->table == READINGS ? POINT_SECONDS : BUCKET_SECONDS;
	if (source->table == LATEST || source->table == LABELS || source->only_last)
		return meters;
	if (!source->merged)
		return meters * Max(seconds / step, 1);
	double steps = source->table == ENERGY ? seconds / step : 1;
	ListCell *cell;
	foreach (cell, source->grains)
		steps = Max(steps, seconds / Max(ws_grain_seconds(lfirst(cell)), step));
	double groups = ws_needs_content(source, HOLDS_METER) ? meters : ws_needs_content(source, HOLDS_LABEL) ? meters / METERS_OF_A_NAME : 1;
	return Max(groups, 1) * Max(steps, 1);
}

Estimate ws_estimate(Source *source, List *restrictions, double listed) {
	List *local = NIL, *filters = ws_filters(source, restrictions, &local);
	double meters = Min(count_meters(filters), Max(listed, 1)), seconds = count_seconds(source, filters);
	double fetched = count_rows(source, meters, seconds), points = source->merged ? meters * seconds / POINT_SECONDS : fetched;
	QualCost checks;
	cost_qual_eval(&checks, local, source->root);
	Cost startup = REQUEST_COST + checks.startup + (isinf(listed) ? 0 : listed * cpu_tuple_cost);
	return (Estimate){
		.rows = clamp_row_est(fetched * clauselist_selectivity(source->root, local, source->rel->relid, JOIN_INNER, NULL)),
		.startup = startup,
		.total = startup + points * POINT_COST + fetched * (cpu_tuple_cost + checks.per_tuple),
	};
}
