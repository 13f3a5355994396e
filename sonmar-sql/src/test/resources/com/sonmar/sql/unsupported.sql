SELECT row_number() OVER () FROM events
SELECT DISTINCT ON (channel) channel FROM events
SELECT channel FROM events GROUP BY ROLLUP (channel)
SELECT * FROM stores s WHERE EXISTS (SELECT 1 FROM events e WHERE e.store_id = s.store_id)
SELECT * FROM stores s, LATERAL (SELECT s.name) t
SELECT * FROM stores s, generate_series(1, s.store_id)
WITH RECURSIVE n AS (SELECT 1) SELECT * FROM n
SELECT 1 INTERSECT ALL SELECT 1
SELECT 1 < ANY (SELECT 2)
SELECT (1, 2) NOT IN (SELECT 1, 2)
SELECT 1 LIMIT (SELECT 1)
SELECT * FROM events ORDER BY 1 FETCH FIRST 1 ROW WITH TIES
SELECT * FROM orders FOR UPDATE
SELECT 'a' SIMILAR TO 'a'
SELECT 'a'::char(3)
SELECT now()::timestamptz(0)
SELECT interval '1.5' day
SELECT 'a' < 'b' COLLATE "ucs_basic"
SELECT ARRAY[[1], [2]]
SELECT events FROM events
SELECT generate_series(1, 2), generate_series(1, 3)
SELECT * FROM pg_catalog.pg_class
UPDATE events SET channel = 'web'
DELETE FROM events
UPDATE orders SET order_id = order_id + 10
UPDATE orders SET status = name FROM stores
INSERT INTO orders VALUES (1, 1) RETURNING *
CREATE TABLE t (a numeric)
CREATE TABLE t (a numeric(39, 2))
CREATE TABLE t (a interval)
CREATE TABLE t (a serial)
CREATE TABLE t (a integer DEFAULT 1)
CREATE TABLE t (a integer UNIQUE)
CREATE TABLE t (a integer, CHECK (a > 0))
CREATE TABLE t (a real PRIMARY KEY)
CREATE UNIQUE INDEX ON orders (status)
ALTER TABLE orders ADD note text DEFAULT 1
EXPLAIN SELECT 1
