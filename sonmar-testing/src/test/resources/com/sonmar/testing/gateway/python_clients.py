"""Prints what the Python drivers observe of the server at the URL in the first argument."""

import asyncio
import datetime
import decimal
import sys
import uuid

import asyncpg
import pandas
import psycopg
import sqlalchemy
from psycopg.types.json import Jsonb

URL = sys.argv[1]
VALUES = [
    True, 7, 2**40, 0.1, decimal.Decimal("-12.30"), b"\x00\xff", uuid.UUID(int=7), [1, None], datetime.date(2024, 2, 29),
    datetime.datetime(2024, 2, 29, 1, 2, 3, 4), datetime.timedelta(days=1, seconds=2), Jsonb({"a": [1]}),
]


def run_psycopg():
    with psycopg.connect(URL) as connection:
        for is_binary in (False, True):
            for _ in range(7):
                row = connection.execute("SELECT " + ", ".join(["%s"] * len(VALUES)), VALUES, binary=is_binary).fetchone()
            print(row)
        print(psycopg.types.TypeInfo.fetch(connection, "uuid"), psycopg.types.TypeInfo.fetch(connection, "hstore"))
        connection.execute("CREATE TABLE psycopg_rows (id integer PRIMARY KEY, note text)")
        connection.cursor().executemany("INSERT INTO psycopg_rows VALUES (%s, %s)", [(i, f"é{i}") for i in range(500)])
        try:
            with connection.transaction():
                connection.execute("INSERT INTO psycopg_rows VALUES (-1)")
                connection.execute("INSERT INTO psycopg_rows VALUES (NULL)")
        except psycopg.IntegrityError as error:
            print(error.sqlstate)
        with connection.cursor().copy("COPY psycopg_rows FROM STDIN") as copy:
            copy.write_row((500, "a\tb"))
        connection.commit()
        with connection.cursor("named") as cursor:
            cursor.execute("SELECT * FROM psycopg_rows WHERE id <> %s ORDER BY id", [1])
            print(cursor.fetchmany(2), connection.execute("SELECT name FROM pg_cursors").fetchall())
            cursor.scroll(496)
            print(list(cursor))
        connection.execute("DROP TABLE psycopg_rows")


def run_sqlalchemy(driver):
    engine = sqlalchemy.create_engine(URL.replace("postgresql", "postgresql+" + driver))
    inspector = sqlalchemy.inspect(engine)
    print(sorted(inspector.get_table_names()), inspector.get_view_names(), inspector.has_table("missing"))
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, views=True)
    for name, table in sorted(metadata.tables.items()):
        print(repr(table), table.comment, inspector.get_pk_constraint(name), inspector.get_indexes(name))
    frame = pandas.read_sql_table("events", engine).drop(columns="details").sort_values("event_id", ignore_index=True)
    for mode in ("fail", "replace", "append"):
        frame.to_sql("frames", engine, if_exists=mode)
    print(pandas.read_sql("SELECT channel, count(*), sum(amount), max(event_time) FROM frames GROUP BY 1 ORDER BY 1", engine))
    with engine.connect().execution_options(stream_results=True) as connection:
        print([len(chunk) for chunk in pandas.read_sql("SELECT * FROM frames", connection, chunksize=1500)])
    sqlalchemy.Table("frames", metadata).drop(engine, checkfirst=True)


async def run_asyncpg():
    connection = await asyncpg.connect(URL)
    print(await connection.fetch('SELECT * FROM "Order Lines" WHERE line = $1', 1))
    async with connection.transaction(isolation="repeatable_read", readonly=True):
        query = "SELECT * FROM events WHERE event_id = ANY ($1::bigint[]) ORDER BY event_id"
        print([row async for row in connection.cursor(query, [1, 2, 1999], prefetch=2)])
    await connection.reset()
    await connection.close()


run_psycopg()
run_sqlalchemy("psycopg")
run_sqlalchemy("psycopg2")
asyncio.run(run_asyncpg())
