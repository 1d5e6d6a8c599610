/* All that a statement fetches counts towards one limit, also what the queries of its functions do. */
#include "wattshed.h"

#include "executor/executor.h"
#include "lib/ilist.h"

/* A Budget lasts as long as its query, which for a cursor is many runs. */
typedef struct Budget {
	EState *query;
	int64 fetched;
	dlist_node link;
	MemoryContextCallback unlinker;
} Budget;

static dlist_head budgets = DLIST_STATIC_INIT(budgets);
static EState *outermost; /* of the queries that are running */
static ExecutorRun_hook_type next_run;

static void unlink_budget(void *budget) { dlist_delete(&((Budget *)budget)->link); }

static Budget *budget_of(EState *query) {
	dlist_iter each;
	dlist_foreach(each, &budgets) {
		Budget *budget = dlist_container(Budget, link, each.cur);
		if (budget->query == query)
			return budget;
	}
	Budget *budget = MemoryContextAlloc(query->es_query_cxt, sizeof(Budget));
	*budget = (Budget){.query = query, .unlinker = {.func = unlink_budget, .arg = budget}};
	dlist_push_head(&budgets, &budget->link);
	MemoryContextRegisterResetCallback(query->es_query_cxt, &budget->unlinker);
	return budget;
}

bool ws_spend_rows(EState *query, int64 rows) {
	Budget *budget = budget_of(outermost ? outermost : query);
	budget->fetched += rows;
	return ws_max_rows == 0 || budget->fetched <= ws_max_rows;
}

static void run(QueryDesc *query, ScanDirection direction, uint64 count, bool once) {
	EState *before = outermost;
	outermost = before ? before : query->estate;
	PG_TRY();
	(next_run ? next_run : standard_ExecutorRun)(query, direction, count, once);
	PG_FINALLY();
	outermost = before;
	PG_END_TRY();
}

void ws_budget_init(void) {
	next_run = ExecutorRun_hook;
	ExecutorRun_hook = run;
}
