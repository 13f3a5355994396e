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
tia> BEGIN READ ONLY; INSERT INTO chosen VALUES (4), (5); UPDATE chosen SET three = 6 WHERE three = 5; DELETE FROM chosen WHERE three = 3; COMMIT
tia> SELECT three FROM chosen ORDER BY 1
BEGIN READ ONLY; INSERT INTO prices VALUES (3, 30)
ROLLBACK
CREATE VIEW catalog_tables AS SELECT count(*) > 1 AS many, 'pg_tables'::regclass::oid = 'pg_catalog.pg_tables'::regclass::oid AS same FROM pg_tables
CREATE TABLE public.pg_tables AS SELECT 1 AS id
SELECT count(*) = 1 FROM pg_tables
SET search_path = public, pg_catalog
SELECT count(*) = 1 FROM pg_tables
SELECT 'pg_tables'::regclass::text, 'pg_catalog.pg_tables'::regclass::text, 'public.pg_tables'::regclass::text
CREATE VIEW own_tables AS SELECT id, 'pg_tables'::regclass::oid = 'public.pg_tables'::regclass::oid AS same FROM pg_tables
TABLE catalog_tables
RESET search_path
TABLE own_tables
CREATE TEMP TABLE pg_tables AS SELECT 2 AS id
SELECT count(*) = 1 FROM pg_tables
TABLE pg_tables
TABLE catalog_tables
TABLE own_tables
SET search_path = public, pg_temp
SELECT count(*) = 1 FROM pg_tables
RESET search_path
DROP VIEW catalog_tables, own_tables
DROP TABLE pg_temp.pg_tables, public.pg_tables
CREATE TABLE pg_cast AS SELECT 1 AS id
TRUNCATE pg_cast
ALTER TABLE pg_cast DROP COLUMN id
DROP TABLE IF EXISTS pg_cast
DROP TABLE pg_catalog.pg_cast
SET search_path = public, pg_catalog
INSERT INTO pg_cast VALUES (2)
SELECT id FROM pg_cast ORDER BY id
DROP TABLE pg_cast
RESET search_path
CREATE VIEW dangling AS SELECT 'missing'::regclass::oid::bigint AS id
CREATE INDEX ON prices (price DESC NULLS LAST, id NULLS FIRST)
DECLARE listed CURSOR FOR SELECT id FROM prices ORDER BY id
SELECT avg(t), sum(t), percentile_cont(0.5) WITHIN GROUP (ORDER BY t), count(*) FILTER (WHERE t > interval '11 hours' AND interval '1 day' >= t AND t IN (interval '12 hours', interval '1 hour')) FROM (VALUES (time '10:00'), ('12:00')) stores (t)
