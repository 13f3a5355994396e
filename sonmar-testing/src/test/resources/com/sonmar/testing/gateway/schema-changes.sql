CREATE TABLE sales (id integer PRIMARY KEY, sold_at timestamptz, units smallint, price numeric(6,2), weight real, code varchar(3), note text NOT NULL) /* WITH (buckets = 16, time_column = 'sold_at') */
INSERT INTO sales SELECT n, timestamptz '2024-01-01' + n * interval '1 hour', n % 7, n / 4.0, n / 10.0, 'c' || n % 5, 'note ' || n FROM generate_series(1, 300) n
CALL sonmar.tier('sales')
UPDATE sales SET units = units + 100 WHERE id % 10 = 0
SELECT code, count(*), sum(units), sum(price) FROM sales GROUP BY 1 ORDER BY 1
ALTER TABLE sales ADD COLUMN store integer, ADD COLUMN IF NOT EXISTS code text, ADD region text
UPDATE sales SET store = id % 3, region = 'north' WHERE id % 20 = 1
SELECT store, region, count(*) FROM sales GROUP BY 1, 2 ORDER BY 1, 2
SELECT count(*), sum(store) FROM sales WHERE store >= 1
CALL sonmar.tier('sales')
SELECT count(*), sum(store) FROM sales WHERE store >= 1
ALTER TABLE sales DROP COLUMN units
SELECT sum(units) FROM sales
SELECT code, count(*), sum(price) FROM sales WHERE price > 70 GROUP BY 1 ORDER BY 1
SELECT count(*), sum(store) FROM sales WHERE store >= 1
INSERT INTO sales VALUES (301, '2024-02-01', 1.5, 2.5, 'new', 'after the drop', 9, NULL)
ALTER TABLE sales ADD COLUMN units text
SELECT count(units), count(*), max(store) FROM sales
ALTER TABLE sales ALTER id TYPE bigint, ALTER price TYPE numeric(30,2), ALTER weight SET DATA TYPE double precision, ALTER code TYPE text, ALTER note DROP NOT NULL
INSERT INTO sales VALUES (5000000000, '2024-02-02', 1e25, 0.1, 'a longer code', NULL, 1, 'south', 'many')
DELETE FROM sales WHERE id IN (2, 3)
SELECT code, count(*), sum(price), max(weight) FROM sales WHERE price > 70 GROUP BY 1 ORDER BY 1
SELECT * FROM sales WHERE id < 5 OR id > 299 ORDER BY id
CALL sonmar.tier('sales')
SELECT * FROM sales WHERE price BETWEEN 0.5 AND 1.5 ORDER BY id
CALL sonmar.compact('sales')
SELECT * FROM sales WHERE id < 5 OR id > 299 ORDER BY id
ALTER TABLE sales RENAME store TO shop
ALTER TABLE sales RENAME COLUMN sold_at TO store
ALTER TABLE sales RENAME TO receipts
SELECT count(*) FROM sales
UPDATE receipts SET shop = 77 WHERE id = 4
CALL sonmar.tier('receipts')
SELECT min(store), sum(shop) FROM receipts WHERE store > '2024-01-01 02:00'
ALTER TABLE receipts ADD shop integer
ALTER TABLE receipts DROP missing
ALTER TABLE receipts DROP IF EXISTS missing
ALTER TABLE receipts RENAME shop TO region
ALTER TABLE receipts ALTER id DROP NOT NULL
ALTER TABLE missing ADD a integer
ALTER TABLE IF EXISTS missing ADD a integer
ALTER TABLE receipts ADD a integer, DROP missing
SELECT a FROM receipts
SELECT count(*), sum(price) FROM receipts
TRUNCATE receipts
SELECT count(*), sum(price) FROM receipts
INSERT INTO receipts (id, price) VALUES (4, 1), (5, 2)
SELECT count(*), sum(price) FROM receipts
TRUNCATE TABLE receipts RESTART IDENTITY CASCADE
INSERT INTO receipts (id, price) VALUES (6, 4)
CALL sonmar.tier('receipts')
CALL sonmar.expire('receipts')
SELECT count(*), sum(price) FROM receipts
TRUNCATE receipts, missing
SELECT id, price FROM receipts
CREATE TABLE clicks (page text, millis integer, ignored text)
INSERT INTO clicks VALUES ('a', 1), ('a', 2), ('b', 4)
CREATE VIEW pages (name) AS SELECT page, sum(millis) AS total, 'literal' AS label FROM clicks WHERE millis < 100 GROUP BY page
CREATE VIEW slow_pages AS SELECT * FROM pages WHERE total > 3;
SELECT * FROM slow_pages WHERE label = 'literal' AND total < 50
CREATE TABLE ratios (page_name) AS SELECT page, sum(millis / 3.0)::numeric AS ratio, count(*) FROM clicks GROUP BY 1
CALL sonmar.tier('ratios')
INSERT INTO ratios SELECT 'c', 1.50, 0
SELECT * FROM ratios WHERE ratio > 0.5 ORDER BY 1
CREATE TABLE IF NOT EXISTS ratios AS SELECT 1
CREATE TABLE no_rows AS SELECT * FROM clicks WITH NO DATA
SELECT * FROM no_rows
CREATE TABLE failed_copy AS SELECT 1 / (millis - 2) AS quotient FROM clicks
SELECT * FROM failed_copy
CREATE TABLE repeated AS SELECT page, page FROM clicks
CREATE VIEW all_clicks AS SELECT * FROM clicks
ALTER TABLE clicks RENAME page TO url
ALTER TABLE clicks ADD page integer
ALTER TABLE clicks RENAME TO visits
CREATE TABLE clicks (page text, millis integer)
ALTER VIEW pages RENAME COLUMN total TO duration
ALTER TABLE pages RENAME TO urls
INSERT INTO visits VALUES ('a', 8, NULL, 0)
SELECT * FROM all_clicks ORDER BY 1, 2
SELECT * FROM slow_pages ORDER BY 1
CREATE OR REPLACE VIEW urls (name) AS SELECT url, sum(millis) * 2 AS duration, 'new' AS label, 1 AS extra FROM visits GROUP BY url
SELECT * FROM slow_pages ORDER BY 1
CREATE OR REPLACE VIEW urls AS SELECT 1 AS name
CREATE VIEW visits AS SELECT 1
CREATE TABLE urls (a integer)
CREATE VIEW twice AS SELECT 1 AS a, 2 AS a
CREATE VIEW broken AS SELECT missing FROM visits
ALTER TABLE visits DROP millis
ALTER TABLE visits ALTER millis TYPE bigint
ALTER TABLE visits DROP ignored
ALTER TABLE visits DROP page
ALTER TABLE visits DROP ignored CASCADE
SELECT * FROM all_clicks
SELECT * FROM urls ORDER BY 1
DROP TABLE urls
DROP VIEW visits
TRUNCATE urls
DROP TABLE visits
DROP VIEW urls
DROP VIEW IF EXISTS missing
DROP TABLE visits CASCADE
SELECT * FROM slow_pages
CREATE INDEX clicks_by_page ON clicks (page DESC)
CREATE INDEX ON clicks (missing)
COMMENT ON COLUMN clicks.missing IS 'text'
COMMENT ON VIEW clicks IS 'text'
INSERT INTO clicks VALUES ('kept', 1)
BEGIN
DROP TABLE clicks
CREATE TABLE clicks (replaced integer)
CREATE VIEW click_count AS SELECT count(*) FROM clicks
SELECT * FROM click_count
INSERT INTO clicks VALUES (1)
ROLLBACK
SELECT * FROM clicks
SELECT * FROM click_count
BEGIN
CREATE TABLE next_clicks AS SELECT page || '!' AS page FROM clicks
ALTER TABLE clicks RENAME TO old_clicks
ALTER TABLE next_clicks RENAME TO clicks
SELECT * FROM old_clicks
DROP TABLE old_clicks
COMMIT
SELECT * FROM clicks
BEGIN
TRUNCATE clicks
ALTER TABLE clicks ADD source text
INSERT INTO clicks VALUES ('reloaded', 'file')
COMMIT
SELECT * FROM clicks
SAVEPOINT outside
CREATE TABLE counters (id integer PRIMARY KEY, amount integer NOT NULL)
BEGIN
INSERT INTO counters VALUES (1, 1)
SAVEPOINT first_step
INSERT INTO counters VALUES (2, 2)
SET application_name = 'discarded'
CREATE TABLE discarded (a integer)
SAVEPOINT second_step
INSERT INTO counters VALUES (3, NULL)
SELECT 1
ROLLBACK TO second_step
UPDATE counters SET amount = amount + 10
ROLLBACK TO SAVEPOINT first_step
RELEASE second_step
ROLLBACK TO first_step
UPDATE counters SET amount = amount + 100
SAVEPOINT third_step
INSERT INTO counters VALUES (4, 4)
RELEASE SAVEPOINT third_step
COMMIT
SELECT *, current_setting('application_name') = 'discarded' FROM counters ORDER BY 1
SELECT * FROM discarded
