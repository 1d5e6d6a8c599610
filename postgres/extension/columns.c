/* A column says by its options what it holds, so that any name will do for it, and the cluster's names need not be PostgreSQL's. */
#include "wattshed.h"

#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "parser/parsetree.h"

const char *const ws_table_names[TABLES] = {
	[READINGS] = "readings", [SUMMARIES] = "summaries", [ENERGY] = "energy", [LATEST] = "latest", [LABELS] = "labels"};

#define IN(table) (1 << (table))
#define TIMED (IN(READINGS) | IN(SUMMARIES) | IN(ENERGY) | IN(LATEST))

static const struct {
	const char *name;
	Oid type;
	int tables;
} contents[CONTENTS] = {
	[HOLDS_NOTHING] = {"nothing", InvalidOid, 0},
	[HOLDS_METER] = {"meter", TEXTOID, TIMED | IN(LABELS)},
	[HOLDS_LABEL] = {"label", TEXTOID, TIMED | IN(LABELS)},
	[HOLDS_TIME] = {"time", TIMESTAMPTZOID, TIMED},
	[HOLDS_TIME_NS] = {"time_ns", INT8OID, IN(READINGS)},
	[HOLDS_VALUE] = {"value", FLOAT8OID, IN(READINGS) | IN(LATEST)},
	[HOLDS_IS_SUMMARY] = {"is_summary", BOOLOID, IN(LATEST)},
	[HOLDS_POINTS] = {"points", INT8OID, IN(SUMMARIES)},
	[HOLDS_COUNT] = {"count", INT8OID, IN(SUMMARIES)},
	[HOLDS_MIN] = {"min", FLOAT8OID, IN(SUMMARIES)},
	[HOLDS_MAX] = {"max", FLOAT8OID, IN(SUMMARIES)},
	[HOLDS_SUM] = {"sum", FLOAT8OID, IN(SUMMARIES)},
	[HOLDS_MEAN_STATE] = {"mean_state", FLOAT8ARRAYOID, 0},
	[HOLDS_FIELD] = {"field", TEXTOID, IN(ENERGY)},
	[HOLDS_STEP] = {"step", INTERVALOID, IN(ENERGY)},
	[HOLDS_FIGURE] = {"figure", FLOAT8OID, IN(ENERGY)},
	[HOLDS_ESTIMATED] = {"estimated", BOOLOID, IN(ENERGY)},
	[HOLDS_VALID_FROM] = {"valid_from", TIMESTAMPTZOID, IN(LABELS)},
	[HOLDS_VALID_TO] = {"valid_to", TIMESTAMPTZOID, IN(LABELS)},
};

#define IMPORT_HINT errhint("Make the tables with IMPORT FOREIGN SCHEMA.")

const char *ws_content_name(Content content) { return contents[content].name; }

Oid ws_content_type(Content content) { return contents[content].type; }

Table ws_table_named(const char *name) {
	for (Table table = 0; name && table < TABLES; table++)
		if (strcmp(ws_table_names[table], name) == 0)
			return table;
	ereport(ERROR, errcode(ERRCODE_FDW_TABLE_NOT_FOUND), errmsg("the option rows must be readings, summaries, energy, latest or labels"),
		IMPORT_HINT);
}

Content ws_content_named(const char *name) {
	for (Content content = 0; name && content < CONTENTS; content++)
		if (strcmp(contents[content].name, name) == 0)
			return content;
	ereport(ERROR, errcode(ERRCODE_FDW_COLUMN_NAME_NOT_FOUND), errmsg("a column's option holds is missing or unknown"), IMPORT_HINT);
}

static Column column_at(Table table, Oid relation, AttrNumber number) {
	Oid type = get_atttype(relation, number);
	if (!OidIsValid(type)) /* It has been dropped. */
		return (Column){HOLDS_NOTHING, ""};
	List *options = GetForeignColumnOptions(relation, number);
	Content content = ws_content_named(ws_option(options, "holds"));
	if (type != contents[content].type || !(contents[content].tables & IN(table)))
		ereport(ERROR, errcode(ERRCODE_FDW_INVALID_DATA_TYPE),
			errmsg("the column \"%s\" has the wrong type or table for what it holds", get_attname(relation, number, false)), IMPORT_HINT);
	const char *name = ws_option(options, "name");
	return (Column){content, name ? name : ""};
}

Source *ws_source(PlannerInfo *root, RelOptInfo *rel, Oid relation) {
	Source *source = palloc(sizeof(Source));
	*source = (Source){
		.table = ws_table_named(ws_option(GetForeignTable(relation)->options, "rows")),
		.root = root,
		.rel = rel,
		.columns = palloc0((rel->max_attr + 1) * sizeof(Column)),
	};
	for (AttrNumber number = 1; number <= rel->max_attr; number++)
		source->columns[number] = column_at(source->table, relation, number);
	return source;
}

Column ws_column(Source *source, Node *expression) {
	while (expression && IsA(expression, RelabelType))
		expression = (Node *)((RelabelType *)expression)->arg;
	Var *var = expression && IsA(expression, Var) ? (Var *)expression : NULL;
	bool is_ours = var && var->varno == (int)source->rel->relid && var->varlevelsup == 0 && var->varattno > 0;
	return is_ours ? source->columns[var->varattno] : (Column){HOLDS_NOTHING, ""};
}

/* ws_append_column begins a JSON object with the members that name a column. */
void ws_append_column(StringInfo json, Column column) {
	appendStringInfo(json, "{\"holds\":\"%s\",\"name\":", contents[column.content].name);
	escape_json(json, column.name);
}

bool ws_is_needed(Source *source, AttrNumber number) {
	bool needs_whole_row = bms_is_member(-FirstLowInvalidHeapAttributeNumber, source->needed);
	return needs_whole_row || bms_is_member(number - FirstLowInvalidHeapAttributeNumber, source->needed);
}

bool ws_is_joined(Source *source, Var *var) {
	/* Relation 0 stands for the query's output. */
	return bms_next_member(source->rel->attr_needed[var->varattno - source->rel->min_attr], 0) > 0;
}

Var *ws_variable(Source *source, AttrNumber number) {
	Oid type, collation;
	int32 modifier;
	get_atttypetypmodcoll(planner_rt_fetch(source->rel->relid, source->root)->relid, number, &type, &modifier, &collation);
	return makeVar(source->rel->relid, number, type, modifier, collation, 0);
}

bool ws_needs_content(Source *source, Content content) {
	for (AttrNumber number = 1; number <= source->rel->max_attr; number++)
		if (source->columns[number].content == content && ws_is_needed(source, number))
			return true;
	return false;
}
