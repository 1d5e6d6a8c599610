/*
 * With wattshed.confined on, all but superusers may run only the statements that read. Privileges cannot do that, since any role may
 * alter itself, and any session may make its transactions writable again. `wattshed sql` turns it on.
 */
#include "wattshed.h"

#include "miscadmin.h"
#include "tcop/utility.h"
#include "utils/guc.h"

static bool confined;
static ProcessUtility_hook_type next_hook;

/* Queries do not come this way. Privileges keep those from changing anything, also within EXPLAIN, COPY or a cursor. */
static bool only_reads(Node *statement) {
	switch (nodeTag(statement)) {
	case T_TransactionStmt:
	case T_VariableSetStmt:
	case T_VariableShowStmt:
	case T_DiscardStmt:
	case T_UnlistenStmt:
	case T_ExplainStmt:
	case T_PrepareStmt:
	case T_ExecuteStmt:
	case T_DeallocateStmt:
	case T_DeclareCursorStmt:
	case T_FetchStmt:
	case T_ClosePortalStmt:
		return true;
	case T_CopyStmt:
		return !((CopyStmt *)statement)->is_from && !((CopyStmt *)statement)->filename;
	default:
		return false;
	}
}

static void guard(PlannedStmt *planned, const char *text, bool read_only_tree, ProcessUtilityContext context, ParamListInfo parameters,
	QueryEnvironment *environment, DestReceiver *receiver, QueryCompletion *completion) {
	if (confined && !superuser() && !only_reads(planned->utilityStmt))
		ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
			errmsg("%s is not allowed, since this server only reads", CreateCommandName(planned->utilityStmt)),
			errhint("To keep tables of your own beside Wattshed's, add the extension to your own PostgreSQL."));
	(next_hook ? next_hook : standard_ProcessUtility)(
		planned, text, read_only_tree, context, parameters, environment, receiver, completion);
}

void ws_guard_init(void) {
	DefineCustomBoolVariable("wattshed.confined", "Lets all but superusers run only the statements that read.",
		"It holds in the sessions that have loaded the extension, so preload that.", &confined, false, PGC_SUSET, 0, NULL, NULL, NULL);
	next_hook = ProcessUtility_hook;
	ProcessUtility_hook = guard;
}
