CREATE SCHEMA depot; CREATE SCHEMA intake
CREATE TABLE depot.orders (id integer PRIMARY KEY, total integer); CREATE TABLE intake.orders (id integer, total integer)
INSERT INTO depot.orders VALUES (1, 10), (2, 20), (3, 30), (4, 40); INSERT INTO intake.orders VALUES (2, 25), (4, 45)
UPDATE depot.orders SET total = coalesce((SELECT orders.total FROM (TABLE intake.orders) orders WHERE orders.id = depot.orders.id), total)
WITH orders AS (TABLE intake.orders) DELETE FROM depot.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = depot.orders.id AND id = 4) RETURNING depot.orders.id
INSERT INTO depot.orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = depot.orders.total + 1
INSERT INTO depot.orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = depot.excluded.total
MERGE INTO depot.orders USING (SELECT 3 AS id) s ON depot.orders.id = s.id WHEN MATCHED THEN UPDATE SET total = (SELECT max(depot.orders.total + orders.id) FROM (SELECT 1 AS id) orders)
UPDATE depot.orders SET total = intake.orders.total
SELECT depot.orders.* FROM depot.orders ORDER BY id
SELECT depot.orders.id FROM depot.orders AS orders
SELECT "depot.orders".id FROM depot.orders
SELECT depot.orders.id FROM depot.orders AS "depot.orders"
SELECT pg_catalog.pg_am.amname FROM pg_am WHERE amname = 'heap'
SELECT depot.pg_am.amname FROM pg_am
SET search_path = intake
CREATE VIEW depot.restaged AS SELECT count(*), sum(depot.orders.total) FROM depot.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = depot.orders.id AND intake.orders.total > 0)
TABLE depot.restaged
CREATE USER planner; CREATE TABLE public.planned AS SELECT id FROM depot.orders; ALTER TABLE public.planned ENABLE ROW LEVEL SECURITY
GRANT USAGE ON SCHEMA depot, intake TO planner; GRANT SELECT ON public.planned, depot.orders, orders TO planner
CREATE POLICY restaged ON public.planned USING (id IN (SELECT id FROM depot.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = depot.orders.id)))
planner> TABLE planned
RESET search_path
ALTER TABLE intake.orders RENAME TO former; ALTER TABLE depot.orders SET SCHEMA intake; ALTER TABLE intake.former SET SCHEMA depot; ALTER TABLE depot.former RENAME TO orders
TABLE depot.restaged
CREATE TEMP TABLE own_orders AS SELECT 1 AS id
SELECT pg_temp.own_orders.id FROM own_orders
DROP TABLE IF EXISTS "depot.orders"
DROP TABLE IF EXISTS public."depot.orders"
DROP VIEW "depot.restaged"
TRUNCATE "depot.orders"
INSERT INTO "depot.orders" VALUES (9, 9)
TABLE public."depot.orders"
GRANT SELECT ON "depot.orders" TO public
SELECT count(*) FROM depot.orders
