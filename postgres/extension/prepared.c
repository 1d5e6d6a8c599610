/*
 * What the cluster can do for a query depends on its constants, such as the unit of date_trunc. After five runs of a prepared statement
 * PostgreSQL makes a generic plan, in which parameters are no constants, and keeps it if it seems cheap. That plan may have to fetch every
 * point, which cold time lacks. So it is given a price at which PostgreSQL goes on planning each run.
 */
#include "wattshed.h"

#include "nodes/nodeFuncs.h"
#include "optimizer/planner.h"

#define GENERIC_COST 1e100

static planner_hook_type next_planner;
static uint64 sources_planned;

void ws_note_source(void) { sources_planned++; }

static bool has_parameter(Node *node, void *context) {
	if (!node)
		return false;
	if (IsA(node, Param))
		return ((Param *)node)->paramkind == PARAM_EXTERN;
	if (IsA(node, Query))
		return query_tree_walker((Query *)node, has_parameter, context, 0);
	return expression_tree_walker(node, has_parameter, context);
}

/* Only the finished plan gets the price, so that a statement which has no other plan is planned as well as before. */
static PlannedStmt *plan(Query *query, const char *text, int options, ParamListInfo values) {
	bool is_generic = !values && has_parameter((Node *)query, NULL);
	uint64 before = sources_planned;
	PlannedStmt *planned = (next_planner ? next_planner : standard_planner)(query, text, options, values);
	if (is_generic && sources_planned != before)
		planned->planTree->total_cost += GENERIC_COST;
	return planned;
}

void ws_prepared_init(void) {
	next_planner = planner_hook;
	planner_hook = plan;
}
