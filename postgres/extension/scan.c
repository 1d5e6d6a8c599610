/* A scan completes its plan's request with the values of the moment, and hands the reader's rows to the executor. */
#include "wattshed.h"

#include "catalog/pg_type.h"
#include "commands/explain.h"
#include "executor/executor.h"
#include "lib/ilist.h"
#include "miscadmin.h"
#include "utils/array.h"
#include "utils/memutils.h"

/* An Output is an attribute that the reader fills. A text is converted only when its word changes. */
typedef struct Output {
	int place;
	Oid type;
	int64 word;
	Datum parsed;
} Output;

typedef struct TableScan {
	EState *query;
	List *plan, *values;
	Output *outputs;
	int output_count;
	Stream *stream;
	enum { UNOPENED, READING, ENDED } state;
	/* next is the next row of the batch, of which rows_left remain. batch_memory has what was made from it. */
	const int64 *next;
	int64 rows_left;
	MemoryContext batch_memory;
	int64 rows_fetched;
	dlist_node link;
	MemoryContextCallback unlinker;
} TableScan;

/* The scans are listed so that an error can name the largest of its query. */
static dlist_head scans = DLIST_STATIC_INIT(scans);

static void unlink_scan(void *scan) { dlist_delete(&((TableScan *)scan)->link); }

static void *plan_item(TableScan *scan, enum PlanItem item) { return list_nth(scan->plan, item); }

static void begin_scan(ForeignScanState *node, int flags) {
	ForeignScan *plan = (ForeignScan *)node->ss.ps.plan;
	TableScan *scan = node->fdw_state = palloc(sizeof(TableScan));
	*scan = (TableScan){
		.query = node->ss.ps.state,
		.plan = plan->fdw_private,
		.values = ExecInitExprList(plan->fdw_exprs, &node->ss.ps),
		.stream = ws_stream(),
		.batch_memory = AllocSetContextCreate(CurrentMemoryContext, "wattshed batch", ALLOCSET_DEFAULT_SIZES),
		.unlinker = {.func = unlink_scan, .arg = scan},
	};
	dlist_push_head(&scans, &scan->link);
	MemoryContextRegisterResetCallback(CurrentMemoryContext, &scan->unlinker);

	List *contents = plan_item(scan, PLAN_CONTENTS);
	scan->outputs = palloc(list_length(contents) * sizeof(Output));
	ListCell *cell;
	foreach (cell, contents)
		if (lfirst_int(cell) != HOLDS_NOTHING)
			scan->outputs[scan->output_count++] = (Output){.place = foreach_current_index(cell), .type = ws_content_type(lfirst_int(cell))};
}

static void append_filters(StringInfo json, TableScan *scan, ExprContext *context) {
	int next_value = 0;
	ListCell *cell;
	appendStringInfoString(json, ",\"filters\":[");
	foreach (cell, (List *)plan_item(scan, PLAN_FILTERS)) {
		List *filter = lfirst(cell);
		appendStringInfo(json, "%s%s", foreach_current_index(cell) ? "," : "", strVal(linitial(filter)));
		if (lthird(filter)) {
			appendStringInfoString(json, ",\"day\":");
			ws_append_grain(json, lthird(filter));
		}
		appendStringInfoString(json, ",\"values\":[");
		for (int i = 0; i < intVal(lsecond(filter)); i++) {
			ExprState *expression = list_nth(scan->values, next_value++);
			bool is_null;
			Datum value = ExecEvalExpr(expression, context, &is_null);
			if (!is_null)
				ws_append_values(json, value, exprType((Node *)expression->expr), lthird(filter) != NIL);
		}
		appendStringInfoString(json, "]}");
	}
	appendStringInfoChar(json, ']');
}

static void open_scan(ForeignScanState *node) {
	TableScan *scan = node->fdw_state;
	ForeignScan *plan = (ForeignScan *)node->ss.ps.plan;
	/* A view reads with its owner's token, as it does with its owner's rights. */
	Oid owner = exec_rt_fetch(plan->scan.scanrelid, scan->query)->checkAsUser;
	StringInfo json = ws_begin_request(plan->fs_server, OidIsValid(owner) ? owner : GetUserId());
	appendStringInfo(json, ",%s", strVal(plan_item(scan, PLAN_MEMBERS)));
	append_filters(json, scan, node->ss.ps.ps_ExprContext);
	appendStringInfoString(json, ",\"grains\":[");
	ListCell *cell;
	foreach (cell, (List *)plan_item(scan, PLAN_GRAINS)) {
		appendStringInfoString(json, foreach_current_index(cell) ? "," : "");
		ws_append_grain(json, lfirst(cell));
	}
	appendStringInfoChar(json, ']');
	if (intVal(plan_item(scan, PLAN_TABLE)) == ENERGY) {
		appendStringInfoChar(json, ',');
		ws_append_session_zone(json);
	}
	appendStringInfoChar(json, '}');
	ws_open(scan->stream, json);
	scan->state = READING;
}

static void refuse_rows(TableScan *scan) {
	TableScan *largest = scan;
	dlist_iter each;
	dlist_foreach(each, &scans) {
		TableScan *other = dlist_container(TableScan, link, each.cur);
		if (other->query == scan->query && other->rows_fetched > largest->rows_fetched)
			largest = other;
	}
	const char *table = ws_table_names[intVal(plan_item(largest, PLAN_TABLE))], *unpushed = strVal(plan_item(largest, PLAN_UNPUSHED));
	ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
		unpushed[0] ? errmsg("the query reads over %.0f rows, because the cluster cannot apply %s to %s", ws_max_rows, unpushed, table)
					: errmsg("the query reads over %.0f rows, most of them from %s", ws_max_rows, table),
		errdetail("It reads %s.", strVal(plan_item(largest, PLAN_SOURCE))),
		errhint("Narrow it by a range of time, by meter or by a label, or ask only for count, min, max, sum and avg. "
				"The limit is wattshed.max_rows."));
}

/* fetch_batch returns false if there are no more rows. */
static bool fetch_batch(ForeignScanState *node) {
	TableScan *scan = node->fdw_state;
	if (scan->state == UNOPENED)
		open_scan(node);
	if (scan->state == ENDED || !ws_receive(scan->stream)) {
		scan->state = ENDED;
		return false;
	}
	scan->next = scan->stream->words;
	scan->rows_left = scan->stream->rows;
	scan->rows_fetched += scan->stream->rows;
	if (!ws_spend_rows(scan->query, scan->stream->rows))
		refuse_rows(scan);
	MemoryContextReset(scan->batch_memory);
	for (int i = 0; i < scan->output_count; i++)
		scan->outputs[i].word = NULL_WORD;
	return true;
}

static float8 float_of(int64 word) {
	float8 number;
	memcpy(&number, &word, sizeof number);
	return number;
}

static Datum parse_text(TableScan *scan, Oid type, int64 word) {
	MemoryContext before = MemoryContextSwitchTo(scan->batch_memory);
	const char *text = ws_text(scan->stream, word);
	Datum value = type == TEXTOID ? CStringGetTextDatum(text) : OidInputFunctionCall(F_INTERVAL_IN, (char *)text, INTERVALOID, -1);
	MemoryContextSwitchTo(before);
	return value;
}

/* mean_state leaves out the squares, which only a variance would read. */
static Datum mean_state(int64 count, int64 sum) {
	Datum state[] = {Float8GetDatum(count), Float8GetDatum(count ? float_of(sum) : 0), Float8GetDatum(0)};
	return PointerGetDatum(construct_array(state, lengthof(state), FLOAT8OID, sizeof(float8), FLOAT8PASSBYVAL, TYPALIGN_DOUBLE));
}

static TupleTableSlot *next_row(ForeignScanState *node) {
	TableScan *scan = node->fdw_state;
	TupleTableSlot *slot = ExecClearTuple(node->ss.ss_ScanTupleSlot);
	if (scan->rows_left == 0 && !fetch_batch(node))
		return slot;
	scan->rows_left--;
	memset(slot->tts_isnull, true, slot->tts_tupleDescriptor->natts);
	for (Output *output = scan->outputs; output < scan->outputs + scan->output_count; output++) {
		int64 word = *scan->next++;
		Datum *value = &slot->tts_values[output->place];
		if ((slot->tts_isnull[output->place] = word == NULL_WORD))
			continue;
		switch (output->type) {
		case FLOAT8OID:
			*value = Float8GetDatum(float_of(word));
			break;
		case TIMESTAMPTZOID:
			*value = TimestampTzGetDatum(word - UNIX_EPOCH_MICROS);
			break;
		case INT8OID:
			*value = Int64GetDatum(word);
			break;
		case BOOLOID:
			*value = BoolGetDatum(word);
			break;
		case FLOAT8ARRAYOID: /* It alone takes two words. */
			*value = mean_state(word, *scan->next++);
			break;
		default:
			if (word != output->word)
				output->parsed = parse_text(scan, output->type, word);
			output->word = word;
			*value = output->parsed;
		}
	}
	return ExecStoreVirtualTuple(slot);
}

static void stop_scan(ForeignScanState *node) {
	TableScan *scan = node->fdw_state;
	ws_close(scan->stream);
	scan->state = UNOPENED;
	scan->rows_left = 0;
}

static void explain_scan(ForeignScanState *node, ExplainState *explain) {
	TableScan *scan = node->fdw_state;
	ExplainPropertyText("Stores send", strVal(plan_item(scan, PLAN_SOURCE)), explain);
	if (strVal(plan_item(scan, PLAN_PUSHED))[0])
		ExplainPropertyText("Stores filter", strVal(plan_item(scan, PLAN_PUSHED)), explain);
	StringInfo steps = makeStringInfo();
	ListCell *cell;
	foreach (cell, (List *)plan_item(scan, PLAN_GRAINS))
		appendStringInfo(steps, "%s%s", steps->len ? ", " : "", ws_grain_title(lfirst(cell)));
	if (steps->len)
		ExplainPropertyText("Stores keep apart", steps->data, explain);
	if (explain->analyze)
		ExplainPropertyInteger("Rows fetched", NULL, scan->rows_fetched, explain);
}

void ws_scan_routines(FdwRoutine *routines) {
	routines->BeginForeignScan = begin_scan;
	routines->IterateForeignScan = next_row;
	routines->ReScanForeignScan = stop_scan;
	routines->EndForeignScan = stop_scan;
	routines->ExplainForeignScan = explain_scan;
}
