/*
 * The part of the foreign-data wrapper that runs inside PostgreSQL. It tells the planner what the cluster can do, and turns a plan into
 * a request. A child process, written in Go, answers that through the public client: see stream.c.
 */
#ifndef WATTSHED_H
#define WATTSHED_H

#include "postgres.h"

#include <math.h>

#include "foreign/fdwapi.h"
#include "foreign/foreign.h"
#include "lib/stringinfo.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/json.h"
#include "utils/lsyscache.h"
#include "utils/timestamp.h"

#define UNIX_EPOCH_MICROS ((POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY)

/* wrapper.c has the entry points and the settings. */

extern double ws_max_rows;

/* ws_option returns the value of an option, or NULL. */
extern char *ws_option(List *options, const char *name);

/* ws_begin_request begins a JSON object with the members that say where the cluster is, and who asks. */
extern StringInfo ws_begin_request(Oid server, Oid user);

/* columns.c says what the tables and their columns hold. */

typedef enum Table { READINGS, SUMMARIES, ENERGY, LATEST, LABELS, TABLES } Table;

typedef enum Content {
	HOLDS_NOTHING,
	HOLDS_METER,
	HOLDS_LABEL,
	HOLDS_TIME,
	HOLDS_TIME_NS,
	HOLDS_VALUE,
	HOLDS_IS_SUMMARY,
	HOLDS_POINTS,
	HOLDS_COUNT,
	HOLDS_MIN,
	HOLDS_MAX,
	HOLDS_SUM,
	HOLDS_MEAN_STATE, /* a count and a sum, as float8_avg takes them */
	HOLDS_FIELD,
	HOLDS_STEP,
	HOLDS_FIGURE,
	HOLDS_ESTIMATED,
	HOLDS_VALID_FROM,
	HOLDS_VALID_TO,
	CONTENTS
} Content;

typedef struct Column {
	Content content;
	const char *name; /* of the field, label or figure; else empty */
} Column;

/* A Listing is a query over some of the other tables, whose column has all the meters that can join. */
typedef struct Listing {
	Var *column;
	List *tables, *clauses;
	double rows;
} Listing;

/* A Source is what the planner knows of one table in a query. */
typedef struct Source {
	Table table;
	PlannerInfo *root;
	RelOptInfo *rel;
	Column *columns; /* by attribute number */
	/* local has the clauses about this table alone that PostgreSQL must check. */
	List *local;
	/* needed has the attributes that the scan must fill, as pull_varattnos numbers them. */
	Bitmapset *needed;
	/* unclear has the numbers of the labels that must not split a step of energy, since the query may not mean to select them. */
	Bitmapset *unclear;
	/* If merged is set, a row of the scan may stand for many of the table. grains then has the query's uses of time. */
	bool merged;
	List *grains;
	/* only_last is set if each meter's last point will do for all. */
	bool only_last;
	/* stored has the placeholders for what the stores compute, and stored_columns a Column for each. */
	List *stored, *stored_columns;
	/* listing, if set, narrows the scan. */
	Listing *listing;
} Source;

extern const char *const ws_table_names[TABLES];
extern const char *ws_content_name(Content content);
extern Oid ws_content_type(Content content);
extern Table ws_table_named(const char *name);
extern Content ws_content_named(const char *name);
extern Source *ws_source(PlannerInfo *root, RelOptInfo *rel, Oid relation);

/* ws_column returns the source's column that an expression is. Any other expression holds nothing. */
extern Column ws_column(Source *source, Node *expression);
extern Var *ws_variable(Source *source, AttrNumber number);
extern void ws_append_column(StringInfo json, Column column);
extern bool ws_is_needed(Source *source, AttrNumber number);
extern bool ws_needs_content(Source *source, Content content);

/* ws_is_joined reports whether a join looks at one of the source's columns. */
extern bool ws_is_joined(Source *source, Var *var);

/* filters.c finds the clauses that the cluster can apply. */

typedef struct Filter {
	Column column;
	const char *test;
	/* values are computed when the scan starts. With "=", they are alternatives, and each may be an array. */
	List *values;
	bool or_null;
	/* day is the grain of a filter that compares the date of the time. Its value is then a date. */
	List *day;
	/* more_days is how many days after that one may pass too. */
	int more_days;
	/* loose is set if it lets through more rows than its clause. */
	bool loose;
} Filter;

extern Filter *ws_new_filter(Column column, const char *test, Node *value);

/* ws_filters returns the Filters among some RestrictInfos, and adds the clauses that remain to be checked to local. */
extern List *ws_filters(Source *source, List *restrictions, List **local);
extern void ws_append_values(StringInfo json, Datum value, Oid type, bool is_day);

/* grains.c finds the expressions of time that stay the same throughout a step. */

/* ws_grain returns a node that describes such an expression, or NIL. */
extern List *ws_grain(Source *source, Node *expression);

/* ws_date_grain returns a day's grain if an expression is the time's date, or the midnight that begins a period of so many more days. */
extern List *ws_date_grain(Source *source, Node *expression, int *more_days);

/* ws_own_grain is that of the time itself, in a table whose rows are steps. */
extern List *ws_own_grain(void);
extern void ws_append_grain(StringInfo json, List *grain);
extern void ws_append_session_zone(StringInfo json);

/* ws_grain_seconds returns about how long the step is. */
extern double ws_grain_seconds(List *grain);
extern const char *ws_grain_title(List *grain);

/* merge.c lets the stores add rows up, if the query cannot tell. */

extern void ws_merge(Source *source);

/* ws_is_volatile reports whether a query may give another result for each row that it looks at. */
extern bool ws_is_volatile(PlannerInfo *root);

/* uses.c finds what a query does with the columns that decide which rows energy has. */

/* ws_find_uses narrows needed to the labels that may be used, and refuses a test of the step that the Filters lack. */
extern void ws_find_uses(Source *source, List *filters);

/* traces.c follows one of the source's columns through the whole statement. */

/*
 * ws_is_compared reports whether the column, or what is made of it, is compared anywhere but in a filter on the table itself. A figure
 * that it only scales does not count.
 */
extern bool ws_is_compared(Source *source, Var *column);

/* ws_is_selected reports whether the column reaches the result or an aggregate, sets rows apart, or pairs them with another table's. */
extern bool ws_is_selected(Source *source, Var *column);

/* last.c finds the queries that need only each meter's last point. */

extern bool ws_needs_only_last(Source *source);

/* joins.c finds the filters that joins imply. */

/* ws_join_clauses returns the RestrictInfos that would be Filters, given a row of the other tables. */
extern List *ws_join_clauses(Source *source);

/* ws_listing returns the shortest Listing, or NULL. */
extern Listing *ws_listing(Source *source);
extern Filter *ws_listing_filter(PlannerInfo *root, Listing *listing);

/* ws_needs_plan reports whether an expression needs more than the rows of some tables and the statement's parameters. */
extern bool ws_needs_plan(Node *expression, Relids tables);

/* paths.c, estimates.c and plans.c are the planner's part, and scan.c is the executor's. */

/* These are the items of a plan's fdw_private. */
enum PlanItem {
	PLAN_TABLE,    /* Integer */
	PLAN_MEMBERS,  /* String: the members of the request that never change */
	PLAN_FILTERS,  /* for each filter, its JSON up to its values, how many of fdw_exprs are its own, and its day */
	PLAN_GRAINS,   /* what ws_grain returned */
	PLAN_CONTENTS, /* the Content of each attribute of the scan's rows */
	PLAN_SOURCE,   /* String: what the stores send, in words */
	PLAN_PUSHED,   /* String: the clauses that they apply */
	PLAN_UNPUSHED, /* String: those that they do not */
};

typedef struct Estimate {
	double rows;
	Cost startup, total;
} Estimate;

/* ws_estimate takes the most meters that a join lets through. */
extern Estimate ws_estimate(Source *source, List *restrictions, double listed);
extern void ws_path_routines(FdwRoutine *routines);
extern ForeignScan *ws_plan(
	PlannerInfo *root, RelOptInfo *rel, Oid relation, ForeignPath *path, List *target, List *restrictions, Plan *outer);
extern void ws_scan_routines(FdwRoutine *routines);

/* schema.c makes the tables. */

extern List *ws_import(ImportForeignSchemaStmt *statement, Oid server);

/* stream.c sends a request to the reader, and receives its rows. */

/* A row has a word for each of the request's outputs. This one stands for NULL. */
#define NULL_WORD INT64CONST(-1)

typedef struct Stream {
	int socket; /* -1 while it is closed */
	StringInfoData message;
	/* warnings has those that were raised, so that a scan which starts again does not repeat them. */
	List *warnings;
	MemoryContext memory;
	MemoryContextCallback closer;
	/* These are the rows of the last batch. */
	int64 rows;
	const int64 *words;
	const char *texts;
} Stream;

/* ws_stream returns a stream that is closed, at the latest, when the current memory context ends. */
extern Stream *ws_stream(void);
extern void ws_open(Stream *stream, StringInfo request);

/* ws_receive reads the next batch. It returns false at the end of a whole answer, and raises an error at any other. */
extern bool ws_receive(Stream *stream);
extern const char *ws_text(Stream *stream, int64 word);
extern void ws_close(Stream *stream);

/* ws_note_source marks the statement that is being planned as one that reads the cluster. See prepared.c. */
extern void ws_note_source(void);
extern void ws_prepared_init(void);

/* ws_spend_rows counts rows that a query has fetched, and reports whether its statement is still within ws_max_rows. See budget.c. */
extern bool ws_spend_rows(EState *query, int64 rows);
extern void ws_budget_init(void);

/* ws_guard_init defines wattshed.confined. See guard.c. */
extern void ws_guard_init(void);

#endif
