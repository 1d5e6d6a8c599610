"""Reads the server that the PG variables name, with the client that the argument names."""

import os
import sys
from collections.abc import Sequence
from datetime import datetime, timezone
from typing import Any

SINCE = datetime.fromtimestamp(int(os.environ["SINCE"]), timezone.utc)
QUERY = "SELECT feeder, sum(load), min(time) FROM readings WHERE meter = {0} AND time >= {0} GROUP BY 1"

# The names of the tables, those of the columns of readings, and the row of QUERY.
Found = tuple[list[str], list[str], Sequence[Any]]


def with_psycopg() -> Found:
    import psycopg

    with psycopg.connect() as connection:
        tables = connection.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'").fetchall()
        columns = connection.execute("SELECT * FROM readings LIMIT 0").description
        with connection.cursor("named", binary=True) as cursor:
            row = cursor.execute(QUERY.format("%s"), ["a", SINCE]).fetchone()
        return [name for (name,) in tables], [column.name for column in columns], row


def with_sqlalchemy() -> Found:
    import sqlalchemy

    engine = sqlalchemy.create_engine("postgresql+psycopg2://")
    inspector = sqlalchemy.inspect(engine)
    with engine.connect() as connection:
        row = connection.exec_driver_sql(QUERY.format("%s"), ("a", SINCE)).one()
    return inspector.get_foreign_table_names("public"), [column["name"] for column in inspector.get_columns("readings", "public")], row


def with_odbc() -> Found:
    import pyodbc

    source = "Driver=PostgreSQL Unicode;Server={PGHOST};Port={PGPORT};Database={PGDATABASE};Uid={PGUSER};Pwd={PGPASSWORD};SSLmode={PGSSLMODE}"
    cursor = pyodbc.connect(source.format(**os.environ)).cursor()
    tables = [table.table_name for table in cursor.tables()]
    columns = [column.column_name for column in cursor.columns(table="readings")]
    # ODBC's times have no zone, and are in the session's, which is UTC.
    feeder, load, first = cursor.execute(QUERY.format("?"), "a", SINCE.replace(tzinfo=None)).fetchone()
    return tables, columns, (feeder, load, first.replace(tzinfo=timezone.utc))


def main() -> None:
    tables, columns, (feeder, load, first) = {"psycopg": with_psycopg, "sqlalchemy": with_sqlalchemy, "odbc": with_odbc}[sys.argv[1]]()
    print(*{"readings"}.intersection(tables), *{"load"}.intersection(columns), feeder, f"{load:g}", int(first.timestamp()))


main()
