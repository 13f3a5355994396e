CREATE USER tia
REVOKE TEMPORARY ON DATABASE sonmar FROM public
CREATE TABLE prices (id integer PRIMARY KEY, price integer)
INSERT INTO prices VALUES (1, 10), (2, 20)
GRANT SELECT ON prices TO tia
tia> CREATE TEMP TABLE picks (id integer)
GRANT TEMP ON DATABASE sonmar TO tia
tia> SELECT pg_my_temp_schema(), has_database_privilege('sonmar', 'TEMP'), has_database_privilege('sonmar', 'CREATE')
tia> BEGIN; CREATE TEMP TABLE picks (id integer); INSERT INTO picks VALUES (1)
tia> TABLE picks
tia> ROLLBACK
tia> TABLE picks
tia> CREATE TEMPORARY TABLE picks (id integer PRIMARY KEY) ON COMMIT PRESERVE ROWS
tia> CREATE TEMP TABLE picks (id integer)
tia> CREATE TEMP TABLE IF NOT EXISTS picks (id integer)
CREATE TEMP TABLE public.other (id integer)
tia> INSERT INTO picks VALUES (1), (2)
tia> DELETE FROM pg_temp.picks WHERE picks.id = 1
tia> SELECT price FROM prices JOIN picks USING (id)
TABLE picks
CREATE LOCAL TEMP TABLE picks AS SELECT 7 AS seven
TABLE picks
tia> TABLE picks
tia> CREATE TEMP TABLE prices AS SELECT id, price * 2 AS price FROM prices
tia> SELECT (SELECT sum(price) FROM prices), (SELECT sum(price) FROM public.prices)
SELECT sum(price) FROM prices
tia> SET search_path = public, pg_temp
tia> SELECT sum(price) FROM prices
tia> RESET search_path
tia> CREATE TEMP VIEW picked AS SELECT price FROM prices JOIN picks USING (id)
tia> ALTER TABLE picks RENAME TO chosen
tia> TABLE picked
tia> SELECT table_name, table_type FROM information_schema.tables WHERE starts_with(table_schema, 'pg_temp') ORDER BY 1
tia> SELECT relname, relpersistence, pg_table_is_visible(oid), pg_is_other_temp_schema(relnamespace) FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind <> 'i' ORDER BY 1
ALTER TABLE picks SET SCHEMA public
tia> DROP TABLE prices CASCADE
tia> SELECT sum(price) FROM prices
tia> DISCARD TEMP
tia> TABLE chosen
tia> CREATE TEMP TABLE chosen AS SELECT 3 AS three
tia> TABLE chosen
