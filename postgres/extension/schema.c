/* The reader lists the tables' columns from the cluster's fields and labels. This file spells them as SQL. */
#include "wattshed.h"

#include "catalog/pg_type.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "utils/acl.h"
#include "utils/array.h"

PG_FUNCTION_INFO_V1(wattshed_columns);

typedef struct Listed {
	char *table, *title;
	Column column;
} Listed;

static List *list_columns(Oid server) {
	StringInfo request = ws_begin_request(server, GetUserId());
	appendStringInfoString(request, ",\"table\":\"columns\"}");
	Stream *stream = ws_stream();
	List *columns = NIL;
	for (ws_open(stream, request); ws_receive(stream);)
		for (const int64 *row = stream->words; row < stream->words + 4 * stream->rows; row += 4) {
			Listed *listed = palloc(sizeof(Listed));
			listed->table = pstrdup(ws_text(stream, row[0]));
			listed->title = pstrdup(ws_text(stream, row[1]));
			listed->column.content = ws_content_named(ws_text(stream, row[2]));
			listed->column.name = row[3] == NULL_WORD ? "" : pstrdup(ws_text(stream, row[3]));
			columns = lappend(columns, listed);
		}
	return columns;
}

/* Ids sort by their bytes in the cluster, so they do here too. */
static char *definition_of(Listed *listed) {
	Column column = listed->column;
	return psprintf("%s %s OPTIONS (holds '%s'%s%s)%s", quote_identifier(listed->title), format_type_be(ws_content_type(column.content)),
		ws_content_name(column.content), column.name[0] ? ", name " : "", column.name[0] ? quote_literal_cstr(column.name) : "",
		column.content == HOLDS_METER ? " COLLATE pg_catalog.\"C\"" : "");
}

List *ws_import(ImportForeignSchemaStmt *statement, Oid server) {
	if (statement->options)
		ereport(ERROR, errcode(ERRCODE_FDW_INVALID_OPTION_NAME), errmsg("IMPORT FOREIGN SCHEMA takes no options here"));
	List *columns = list_columns(server), *commands = NIL;
	for (Table table = 0; table < TABLES; table++) {
		const char *name = ws_table_names[table];
		StringInfo definitions = makeStringInfo();
		ListCell *cell;
		foreach (cell, columns)
			if (strcmp(((Listed *)lfirst(cell))->table, name) == 0)
				appendStringInfo(definitions, "%s%s", definitions->len ? ", " : "", definition_of(lfirst(cell)));
		commands = lappend(commands,
			psprintf("CREATE FOREIGN TABLE %s (%s) SERVER %s OPTIONS (rows '%s')", name, definitions->data,
				quote_identifier(statement->server_name), name));
	}
	return commands;
}

/* options_of returns a column's options as the catalog keeps them. */
static Datum options_of(Column column) {
	Datum options[] = {
		CStringGetTextDatum(psprintf("holds=%s", ws_content_name(column.content))), CStringGetTextDatum(psprintf("name=%s", column.name))};
	return PointerGetDatum(construct_array(options, column.name[0] ? 2 : 1, TEXTOID, -1, false, TYPALIGN_INT));
}

Datum wattshed_columns(PG_FUNCTION_ARGS) {
	ForeignServer *server = GetForeignServerByName(NameStr(*PG_GETARG_NAME(0)), false);
	AclResult right = pg_foreign_server_aclcheck(server->serverid, GetUserId(), ACL_USAGE);
	if (right != ACLCHECK_OK)
		aclcheck_error(right, OBJECT_FOREIGN_SERVER, server->servername);
	InitMaterializedSRF(fcinfo, 0);
	ReturnSetInfo *result = (ReturnSetInfo *)fcinfo->resultinfo;
	ListCell *cell;
	foreach (cell, list_columns(server->serverid)) {
		Listed *listed = lfirst(cell);
		Datum row[] = {CStringGetTextDatum(listed->table), CStringGetTextDatum(listed->title), options_of(listed->column),
			CStringGetTextDatum(definition_of(listed))};
		tuplestore_putvalues(result->setResult, result->setDesc, row, (bool[lengthof(row)]){false});
	}
	PG_RETURN_VOID();
}
