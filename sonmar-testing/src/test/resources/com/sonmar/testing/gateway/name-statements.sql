CREATE SCHEMA mart; CREATE SCHEMA staging
CREATE TABLE mart.orders (id integer PRIMARY KEY, total integer); CREATE TABLE staging.orders (id integer, total integer)
INSERT INTO mart.orders VALUES (1, 10), (2, 20), (3, 30), (4, 40); INSERT INTO staging.orders VALUES (2, 25), (4, 45)
UPDATE mart.orders SET total = coalesce((SELECT orders.total FROM (TABLE staging.orders) orders WHERE orders.id = mart.orders.id), total)
WITH orders AS (TABLE staging.orders) DELETE FROM mart.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = mart.orders.id AND id = 4) RETURNING mart.orders.id
INSERT INTO mart.orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = mart.orders.total + 1
INSERT INTO mart.orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = mart.excluded.total
MERGE INTO mart.orders USING (SELECT 3 AS id) s ON mart.orders.id = s.id WHEN MATCHED THEN UPDATE SET total = (SELECT max(mart.orders.total + orders.id) FROM (SELECT 1 AS id) orders)
UPDATE mart.orders SET total = staging.orders.total
SELECT mart.orders.* FROM mart.orders ORDER BY id
SELECT mart.orders.id FROM mart.orders AS orders
SELECT "mart.orders".id FROM mart.orders
SELECT mart.orders.id FROM mart.orders AS "mart.orders"
SELECT pg_catalog.pg_am.amname FROM pg_am WHERE amname = 'heap'
SELECT mart.pg_am.amname FROM pg_am
SET search_path = staging
CREATE VIEW mart.restaged AS SELECT count(*), sum(mart.orders.total) FROM mart.orders WHERE EXISTS (SELECT FROM orders WHERE orders.id = mart.orders.id AND staging.orders.total > 0)
TABLE mart.restaged
RESET search_path
ALTER TABLE staging.orders RENAME TO former; ALTER TABLE mart.orders SET SCHEMA staging; ALTER TABLE staging.former SET SCHEMA mart; ALTER TABLE mart.former RENAME TO orders
TABLE mart.restaged
CREATE TEMP TABLE own_orders AS SELECT 1 AS id
SELECT pg_temp.own_orders.id FROM own_orders
DROP TABLE IF EXISTS "mart.orders"
DROP TABLE IF EXISTS public."mart.orders"
DROP VIEW "mart.restaged"
TRUNCATE "mart.orders"
INSERT INTO "mart.orders" VALUES (9, 9)
TABLE public."mart.orders"
GRANT SELECT ON "mart.orders" TO public
SELECT count(*) FROM mart.orders
