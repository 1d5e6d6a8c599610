/* The entry points of the extension, its settings and its options. */
#include "wattshed.h"

#include "access/reloptions.h"
#include "catalog/pg_attribute.h"
#include "catalog/pg_foreign_server.h"
#include "catalog/pg_foreign_table.h"
#include "catalog/pg_user_mapping.h"
#include "commands/defrem.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "utils/guc.h"
#include "utils/syscache.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(wattshed_handler);
PG_FUNCTION_INFO_V1(wattshed_validator);
extern void _PG_init(void);

double ws_max_rows;
static char *session_token;

void _PG_init(void) {
	DefineCustomStringVariable("wattshed.token", "The token to read with, where the user mapping has none.", NULL, &session_token, "",
		PGC_BACKEND, GUC_NO_SHOW_ALL | GUC_SUPERUSER_ONLY, NULL, NULL, NULL);
	DefineCustomRealVariable("wattshed.max_rows", "The most rows that one query may fetch from the cluster.", "0 stands for no limit.",
		&ws_max_rows, 1e8, 0, 1e18, PGC_SUSET, 0, NULL, NULL, NULL);
	ws_budget_init();
	ws_guard_init();
	ws_prepared_init();
}

Datum wattshed_handler(PG_FUNCTION_ARGS) {
	FdwRoutine *routines = makeNode(FdwRoutine);
	ws_path_routines(routines);
	routines->GetForeignPlan = ws_plan;
	ws_scan_routines(routines);
	routines->ImportForeignSchema = ws_import;
	PG_RETURN_POINTER(routines);
}

char *ws_option(List *options, const char *name) {
	ListCell *cell;
	foreach (cell, options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, name) == 0)
			return defGetString(lfirst(cell));
	return NULL;
}

static const struct {
	Oid catalog;
	const char *name;
} known_options[] = {
	{ForeignServerRelationId, "url"},
	{ForeignServerRelationId, "ca_file"},
	{UserMappingRelationId, "token"},
	{ForeignTableRelationId, "rows"},
	{AttributeRelationId, "holds"},
	{AttributeRelationId, "name"},
};

static void check_known(Oid catalog, const char *name) {
	for (size_t i = 0; i < lengthof(known_options); i++)
		if (known_options[i].catalog == catalog && strcmp(known_options[i].name, name) == 0)
			return;
	ereport(ERROR, errcode(ERRCODE_FDW_INVALID_OPTION_NAME), errmsg("there is no option \"%s\" here", name),
		errhint("A server takes url and ca_file, and a user mapping takes token."));
}

Datum wattshed_validator(PG_FUNCTION_ARGS) {
	List *options = untransformRelOptions(PG_GETARG_DATUM(0));
	Oid catalog = PG_GETARG_OID(1);
	ListCell *cell;
	foreach (cell, options)
		check_known(catalog, lfirst_node(DefElem, cell)->defname);
	if (catalog == ForeignServerRelationId && !ws_option(options, "url"))
		ereport(ERROR, errcode(ERRCODE_FDW_OPTION_NAME_NOT_FOUND), errmsg("the server needs the option url"),
			errhint("Give the routers, such as OPTIONS (url 'https://a:8086,https://b:8086')."));
	if (ws_option(options, "ca_file") && !superuser())
		ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("only a superuser may name a file of the server"));
	if (catalog == ForeignTableRelationId)
		ws_table_named(ws_option(options, "rows"));
	if (ws_option(options, "holds"))
		ws_content_named(ws_option(options, "holds"));
	PG_RETURN_VOID();
}

static bool is_mapped(Oid server, Oid user) {
	return SearchSysCacheExists2(USERMAPPINGUSERSERVER, ObjectIdGetDatum(user), ObjectIdGetDatum(server));
}

static const char *token_of(Oid server, Oid user) {
	bool mapped = is_mapped(server, user) || is_mapped(server, InvalidOid);
	const char *token = mapped ? ws_option(GetUserMapping(user, server)->options, "token") : NULL;
	return token ? token : session_token;
}

static void append_member(StringInfo json, const char *name, const char *text) {
	appendStringInfo(json, "\"%s\":", name);
	escape_json(json, text ? text : "");
}

StringInfo ws_begin_request(Oid server, Oid user) {
	if (GetDatabaseEncoding() != PG_UTF8)
		ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("Wattshed's tables need a database whose encoding is UTF8"));
	List *options = GetForeignServer(server)->options;
	StringInfo json = makeStringInfo();
	appendStringInfoString(json, "{\"access\":{");
	append_member(json, "url", ws_option(options, "url"));
	appendStringInfoChar(json, ',');
	append_member(json, "ca_file", ws_option(options, "ca_file"));
	appendStringInfoChar(json, ',');
	append_member(json, "token", token_of(server, user));
	appendStringInfoChar(json, '}');
	return json;
}
