CREATE USER dora
CREATE USER carl
dora> CREATE SCHEMA work
GRANT CREATE, CONNECT ON DATABASE sonmar TO dora
dora> SELECT has_database_privilege('sonmar', 'CREATE'), has_database_privilege('carl', 'sonmar', 'CREATE')
dora> CREATE SCHEMA work
dora> CREATE SCHEMA work
dora> CREATE SCHEMA IF NOT EXISTS work
dora> CREATE SCHEMA pg_work
dora> CREATE SCHEMA AUTHORIZATION carl
CREATE SCHEMA AUTHORIZATION carl
CREATE SCHEMA "My Schema"
GRANT USAGE ON SCHEMA "My Schema" TO dora
CREATE TABLE items (id integer PRIMARY KEY, origin text)
INSERT INTO items VALUES (1, 'public')
GRANT SELECT ON items TO public
CREATE TABLE missing.items (id integer)
CREATE TABLE "My Schema"."a.b" AS SELECT 1 AS one
SELECT "My Schema"."a.b".one FROM "My Schema"."a.b"
dora> CREATE TABLE work.items (id integer PRIMARY KEY, origin text)
dora> INSERT INTO work.items VALUES (1, 'work'), (2, 'work')
dora> INSERT INTO work.items VALUES (2, 'new') ON CONFLICT (id) DO UPDATE SET origin = items.origin || excluded.origin
dora> UPDATE work.items SET origin = work.items.origin || '!' WHERE items.id = 1
dora> SELECT origin FROM items ORDER BY id
dora> SET search_path = work, public
dora> SHOW search_path
dora> SELECT origin FROM items ORDER BY id
dora> SELECT current_schema, current_schemas(true), 'items'::regclass::text, 'public.items'::regclass::text
dora> SELECT work.items.origin FROM items ORDER BY id
dora> SELECT public.items.origin FROM items
dora> SELECT (SELECT public.items.origin FROM items LIMIT 1) FROM public.items
dora> CREATE VIEW origins AS SELECT w.origin AS own, p.origin AS shared FROM items w JOIN public.items p USING (id)
dora> CREATE TABLE copied AS TABLE origins
dora> COMMENT ON COLUMN work.copied.own IS 'from work'
dora> SELECT col_description('copied'::regclass, 1)
dora> RESET search_path
dora> TABLE work.origins
dora> TABLE origins
dora> TABLE missing.origins
dora> DROP TABLE missing.origins
dora> DROP TABLE IF EXISTS missing.origins
carl> SET search_path = "$user", work, missing, public
carl> SHOW search_path
carl> SELECT current_schemas(false), origin FROM items
dora> GRANT SELECT ON ALL TABLES IN SCHEMA work TO carl
carl> TABLE work.copied
carl> TABLE work.origins
dora> GRANT USAGE ON SCHEMA work TO carl
carl> SELECT current_schemas(false), origin FROM items ORDER BY id
carl> CREATE TABLE work.denied (id integer)
carl> CREATE TABLE mine AS TABLE origins
carl> ALTER TABLE mine SET SCHEMA work
carl> DROP SCHEMA work CASCADE
dora> ALTER DEFAULT PRIVILEGES IN SCHEMA work GRANT SELECT ON TABLES TO carl
dora> BEGIN; CREATE TABLE work.copied_new AS SELECT 2 AS two; ALTER TABLE work.copied RENAME TO copied_old; ALTER TABLE work.copied_new RENAME TO copied; COMMIT
dora> DROP TABLE IF EXISTS work.copied_old CASCADE
carl> TABLE copied
dora> ALTER TABLE work.items ENABLE ROW LEVEL SECURITY
dora> CREATE POLICY shared ON work.items USING (items.id IN (SELECT id FROM items))
carl> TABLE items
dora> DROP POLICY shared ON work.items
ALTER TABLE work.items SET SCHEMA "My Schema"
TABLE work.origins
ALTER TABLE "My Schema".items SET SCHEMA public
ALTER TABLE "My Schema".items SET SCHEMA work
SELECT pg_catalog.set_config('search_path', '', false)
SELECT current_schema(), 'public.items'::regclass::text
TABLE items
DROP TABLE items
CREATE TABLE nowhere (id integer)
SET search_path = pg_catalog
SELECT count(*) FROM public.items
SET search_path = "My Schema"
SHOW search_path
TRUNCATE items
SELECT set_config('search_path', 'a b', false)
RESET search_path
BEGIN; CREATE SCHEMA trial; SET LOCAL search_path = trial; CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS TABLE t; COMMIT
TABLE trial.v
DROP SCHEMA trial
DROP SCHEMA trial CASCADE
DROP SCHEMA trial
DROP SCHEMA IF EXISTS trial
DROP USER carl
ALTER SCHEMA carl OWNER TO dora
dora> DROP TABLE carl.mine
SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('work', 'carl', 'My Schema') ORDER BY 1, 2
SELECT schema_name, schema_owner FROM information_schema.schemata WHERE schema_name IN ('work', 'carl') ORDER BY 1
