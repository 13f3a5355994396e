SELECT * FROM orders FOR UPDATE
SELECT 'a'::char(3)
CREATE TABLE t (a timestamptz(0))
SELECT interval '1.5' day
SELECT 'a' < 'b' COLLATE "ucs_basic"
SELECT ARRAY[[1], [2]]
SELECT events FROM events
SELECT * FROM pg_catalog.pg_class
UPDATE orders SET order_id = order_id + 10
INSERT INTO orders VALUES (1, 1) RETURNING (SELECT 1)
CREATE TABLE t (a numeric(39))
CREATE TABLE t (a numeric(39, 2))
CREATE TABLE t (a interval[])
CREATE TABLE t (a serial)
CREATE TABLE t (a integer CHECK (a > 0))
CREATE TABLE t (a integer UNIQUE)
CREATE TABLE t (a integer, CHECK (a > 0))
CREATE TABLE t (a real PRIMARY KEY)
CREATE UNIQUE INDEX ON orders (total)
ALTER TABLE orders ADD note text DEFAULT 1
EXPLAIN (FORMAT json) SELECT 1
EXPLAIN DELETE FROM orders
SELECT '{}' @@ '$.a'
SELECT (1, 2) IS DISTINCT FROM NULL
SELECT * FROM CAST(1 AS text)
SELECT numeric(4, -1) '1.25'
SELECT substring('abcdef', '2', '3')
