CREATE TABLE sales (store integer, amount bigint, card text)
INSERT INTO sales VALUES (1, 10, '11'), (1, 20, '12'), (2, 40, 'secret'), (3, 80, '31')
CREATE TABLE staff (name text, store integer)
INSERT INTO staff VALUES ('ann', 1), ('bob', 2), ('bob', 3)
CREATE ROLE readers
CREATE ROLE analysts IN ROLE readers
CREATE USER ann IN ROLE analysts
CREATE USER bob NOINHERIT
CREATE ROLE hr LOGIN CREATEROLE
CREATE ROLE readers
GRANT analysts TO readers
GRANT missing TO ann
GRANT SELECT ON sales, staff TO readers
ann> SELECT sum(amount) FROM sales
bob> SELECT sum(amount) FROM sales
bob> SET ROLE analysts
bob> SET ROLE missing
ann> GRANT analysts TO bob
GRANT analysts TO ann WITH ADMIN OPTION
ann> GRANT analysts TO bob
bob> SELECT sum(amount) FROM sales
bob> SELECT pg_has_role('readers', 'MEMBER'), pg_has_role('readers', 'USAGE'), pg_has_role('ann', 'readers', 'USAGE'), pg_has_role('hr', 'MEMBER')
bob> SET ROLE analysts
bob> RESET ALL
bob> SELECT current_user, session_user, sum(amount) FROM sales
bob> RESET ROLE
bob> SELECT sum(amount) FROM sales
REVOKE ADMIN OPTION FOR analysts FROM ann
ann> REVOKE analysts FROM bob
hr> CREATE USER temporary_user CONNECTION LIMIT 3
hr> CREATE USER boss SUPERUSER
hr> ALTER USER temporary_user BYPASSRLS
hr> ALTER USER ann SUPERUSER
hr> GRANT sonmar TO hr
hr> DROP USER temporary_user
ann> ALTER ROLE ann CREATEROLE
ann> ALTER ROLE bob SET TimeZone = 'Asia/Tokyo'
ann> ALTER ROLE CURRENT_USER SET statement_timeout = '5min'
ALTER ROLE bob INHERIT
ann> CREATE TABLE drafts (id integer)
ann> CREATE TABLE IF NOT EXISTS sales (id integer)
GRANT CREATE ON SCHEMA public TO analysts
GRANT SELECT ON SCHEMA public TO analysts
ann> SELECT has_schema_privilege('public', 'CREATE'), has_schema_privilege('hr', 'public', 'CREATE')
ann> CREATE TABLE drafts AS SELECT store, amount FROM sales
ann> INSERT INTO drafts VALUES (4, 1)
ann> COMMENT ON TABLE drafts IS 'mine'
bob> SELECT count(*) FROM drafts
bob> DROP TABLE drafts
bob> COMMENT ON TABLE drafts IS 'yours'
bob> ALTER TABLE drafts OWNER TO bob
ann> ALTER TABLE drafts OWNER TO bob
DROP ROLE ann
ann> ALTER TABLE drafts OWNER TO analysts
bob> SELECT count(*) FROM drafts
ann> ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO hr
ann> ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT SELECT ON TABLES TO hr
ALTER DEFAULT PRIVILEGES FOR ROLE ann IN SCHEMA public GRANT INSERT, UPDATE, DELETE ON TABLES TO bob
ann> CREATE TABLE notes (id integer)
bob> INSERT INTO notes VALUES (1)
bob> SELECT * FROM notes
hr> SELECT * FROM notes
ann> BEGIN; CREATE TABLE scratch (id integer); INSERT INTO scratch VALUES (1); CREATE VIEW scratch_view AS TABLE scratch
ann> SELECT * FROM scratch_view
ann> COMMIT
bob> CREATE VIEW dependent AS SELECT 1 FROM scratch
ann> DROP VIEW dependent
ann> DROP TABLE scratch CASCADE
ann> CREATE VIEW totals AS SELECT store, sum(amount) AS total FROM sales GROUP BY 1
hr> SELECT * FROM totals ORDER BY 1
hr> SELECT * FROM sales
ann> GRANT ALL ON totals TO bob
bob> CREATE OR REPLACE VIEW totals AS SELECT store, sum(amount) AS total FROM sales WHERE card > '' GROUP BY 1
ann> ALTER VIEW totals SET (security_invoker = true)
hr> SELECT * FROM totals
ann> ALTER VIEW totals RESET (security_invoker)
hr> SELECT count(*) FROM totals
CREATE TABLE wages (name text, wage integer)
INSERT INTO wages VALUES ('ann', 5), ('bob', 6)
ann> CREATE VIEW wage_view AS TABLE wages
ann> TABLE wage_view
hr> TABLE wage_view
TABLE wage_view
CREATE VIEW own_sales WITH (security_barrier) AS SELECT * FROM sales WHERE store IN (SELECT store FROM staff WHERE name = 'ann')
GRANT SELECT (amount, card) ON own_sales TO hr
hr> SELECT amount FROM own_sales WHERE card::integer > 11
hr> SELECT store FROM own_sales
GRANT SELECT (name) ON wages TO readers
GRANT SELECT (missing) ON wages TO readers
ann> SELECT name FROM wages ORDER BY 1
ann> SELECT count(*) FROM wages WHERE random() < 2
ann> SELECT * FROM wages
ann> SELECT name FROM wages WHERE wage > 5
ann> SELECT name FROM wages ORDER BY wage
ann> SELECT max(wage) OVER () FROM wages
ann> SELECT row_to_json(w) FROM wages w
ann> SELECT store FROM staff JOIN wages USING (name) ORDER BY 1
ann> SELECT store FROM staff s WHERE EXISTS (SELECT FROM wages w WHERE w.name = s.name) ORDER BY 1
ann> SELECT store FROM staff s WHERE EXISTS (SELECT FROM wages w WHERE w.wage = s.store)
ann> SELECT (SELECT max(wage) FROM wages w WHERE w.name = s.name) FROM staff s
ann> SELECT (SELECT wage FROM wages w WHERE w.name = s.name AND wage > 0) FROM staff s
ann> INSERT INTO notes SELECT wage FROM wages
ann> SELECT has_table_privilege('wages', 'SELECT'), has_any_column_privilege('wages', 'SELECT'), has_column_privilege('wages', 'name', 'SELECT'), has_column_privilege('wages', 'wage', 'SELECT')
ann> ALTER TABLE sales ENABLE ROW LEVEL SECURITY
ALTER TABLE sales ENABLE ROW LEVEL SECURITY
ann> SELECT count(*) FROM sales
CREATE POLICY own_store ON sales FOR SELECT TO readers USING (store IN (SELECT store FROM staff WHERE name = current_user))
CREATE POLICY own_store ON sales USING (true)
CREATE POLICY invalid ON sales USING (missing = 1)
CREATE POLICY invalid ON sales USING (store)
CREATE POLICY invalid ON totals USING (true)
ann> CREATE POLICY everything ON sales USING (true)
ann> SELECT sum(amount) FROM sales
bob> SELECT sum(amount) FROM sales
SELECT sum(amount) FROM sales
ann> SELECT amount FROM sales WHERE card::integer > 11
ann> SELECT sum(card::integer) FROM sales
ann> SELECT count(*) FROM staff t JOIN sales s ON s.card::integer > t.store
ann> SELECT t.store, sum(amount) FROM staff t LEFT JOIN sales s USING (store) GROUP BY 1 ORDER BY 1
ann> CREATE TABLE copied AS TABLE sales
bob> SELECT * FROM totals ORDER BY 1
CREATE POLICY small ON sales AS RESTRICTIVE TO bob USING (sales.amount < 50)
bob> SELECT sum(amount) FROM sales
CREATE POLICY third ON sales TO ann USING (store = (SELECT max(store) FROM staff))
ann> SELECT sum(amount) FROM sales
ALTER POLICY third ON sales TO bob, hr USING (store = 1 AND pg_has_role('analysts', 'MEMBER'))
ann> SELECT sum(amount) FROM sales
bob> SELECT sum(amount) FROM sales
DROP POLICY third ON sales
DROP POLICY third ON sales
DROP POLICY IF EXISTS third ON sales
INSERT INTO staff VALUES ('ann', 3)
ALTER TABLE sales RENAME COLUMN store TO store_id
ALTER TABLE staff RENAME TO employees
ann> SELECT sum(amount) FROM sales
DROP TABLE employees
ALTER TABLE employees DROP COLUMN name
ann> SET row_security = off
ann> SELECT sum(amount) FROM sales
ann> RESET row_security
ALTER ROLE ann BYPASSRLS
ann> SELECT sum(amount) FROM sales
ALTER ROLE ann NOBYPASSRLS
ann> ALTER TABLE notes ENABLE ROW LEVEL SECURITY
ann> SELECT count(*) FROM notes
ann> ALTER TABLE notes FORCE ROW LEVEL SECURITY
ann> SELECT count(*) FROM notes
ann> CREATE POLICY recursive ON notes USING (id IN (SELECT id FROM notes))
ann> SELECT count(*) FROM notes
ann> DROP POLICY recursive ON notes
BEGIN; CREATE ROLE trial; GRANT SELECT ON wages TO trial; GRANT CREATE ON SCHEMA public TO trial; SET LOCAL ROLE trial
CREATE TABLE trial_wages AS TABLE wages
SELECT current_user, count(*) FROM wages
SELECT count(*) FROM employees
ROLLBACK
SELECT current_user
REASSIGN OWNED BY analysts TO bob
SELECT tablename, tableowner, rowsecurity FROM pg_tables WHERE schemaname = 'public' ORDER BY 1
SELECT tablename, policyname, permissive, roles, cmd FROM pg_policies ORDER BY 1, 2
DROP POLICY own_store ON sales
CREATE POLICY first_store ON sales TO readers USING (store_id = 1)
