"""Prints what ADBC and Polars observe of the server at the URL in the first argument."""
import sys

import polars
from adbc_driver_postgresql import dbapi

URL = sys.argv[1]
QUERY = "SELECT event_id, event_time, channel, amount, details FROM events WHERE event_id < 4 ORDER BY 1"

with dbapi.connect(URL) as connection, connection.cursor() as cursor:
    cursor.execute(QUERY)
    table = cursor.fetch_arrow_table()
    print(table.schema, table.to_pylist())
    cursor.execute("SELECT ARRAY[1, 2] AS ids, interval '1 day' AS span, date '2024-02-29' AS day, time '12:00' AS clock")
    print(cursor.fetch_arrow_table().to_pylist())
    print(connection.adbc_get_table_schema("events"))
    print(connection.adbc_get_objects(catalog_filter="sonmar", db_schema_filter="public", table_name_filter="Order Lines").read_all().to_pylist())
    print(cursor.adbc_ingest("ingested", table.select(["event_id", "event_time", "channel"]), mode="create"))
    cursor.executemany("INSERT INTO ingested (event_id) VALUES ($1)", [(8,), (9,)])
    connection.commit()

frame = polars.read_database_uri("SELECT * FROM ingested ORDER BY 1", URL, engine="adbc")
print(frame.schema, frame.rows())
with dbapi.connect(URL) as connection, connection.cursor() as cursor:
    print(polars.read_database("SELECT count(*) FROM ingested", connection).rows())
    cursor.execute("DROP TABLE ingested")
    connection.commit()
