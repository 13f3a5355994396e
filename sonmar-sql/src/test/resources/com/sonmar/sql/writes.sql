INSERT INTO orders VALUES (10, 1)
INSERT INTO orders (total, line, order_id) VALUES (1.005, 2.5, '11'), (DEFAULT, 1, 12)
INSERT INTO orders SELECT event_id + 100, '1', channel, ratio FROM events WHERE refunded ORDER BY event_id
INSERT INTO orders VALUES ((SELECT max(order_id) + 1 FROM orders), 1, 5), (50, 1, true)
WITH n AS (SELECT 20 AS id) INSERT INTO orders (order_id, line) (SELECT id, 1 FROM n)
INSERT INTO orders VALUES (7, 1, 'x', 1), (13, 1, 'y', 2) ON CONFLICT DO NOTHING
INSERT INTO orders AS o VALUES (7, 1, 'x', 1), (8, 1, 'x', 1), (13, 1, 'y', 2) ON CONFLICT (line, order_id) DO UPDATE SET total = o.total + excluded.total, order_id = excluded.order_id WHERE o.status = 'new'
UPDATE orders SET status = 'refunded', total = total / 3 WHERE order_id = 7
UPDATE orders o SET (status, total) = (DEFAULT, (SELECT max(amount) FROM events)) WHERE o.order_id IN (SELECT event_id + 2 FROM events)
UPDATE public.orders SET status = total
DELETE FROM orders WHERE order_id IN (7, 8)
DELETE FROM orders AS o WHERE o.status NOT IN (SELECT name FROM stores)
DELETE FROM orders
INSERT INTO missing VALUES (1)
INSERT INTO orders (missing) VALUES (1)
INSERT INTO orders (line, line) VALUES (1, 1)
INSERT INTO orders VALUES (1, 1, 'a', 1, 1)
INSERT INTO orders (order_id, line) VALUES (1)
INSERT INTO orders VALUES (true, 1)
INSERT INTO orders VALUES ('x', 1)
INSERT INTO orders VALUES (1, 40000)
INSERT INTO orders VALUES (1, 1, 'a', 1e10)
INSERT INTO orders SELECT channel, 1 FROM events
INSERT INTO stores VALUES (9, 'more than ten characters')
INSERT INTO orders VALUES (1, 1) ON CONFLICT (order_id) DO NOTHING
INSERT INTO orders VALUES (1, 1) ON CONFLICT DO UPDATE SET status = 'a'
INSERT INTO orders VALUES (1, 1) ON CONFLICT (order_id, line) DO UPDATE SET total = total + 1
INSERT INTO holidays VALUES (NULL) ON CONFLICT (day) DO NOTHING
UPDATE orders SET missing = 1
UPDATE orders SET status = 'a', status = 'b'
UPDATE orders SET total = count(*)
UPDATE orders SET total = status
DELETE FROM orders WHERE 1
CREATE TABLE t (a integer, a text)
CREATE TABLE t (a integer PRIMARY KEY, b integer PRIMARY KEY)
CREATE TABLE t (a integer, PRIMARY KEY (b))
CREATE TABLE t (a integer, PRIMARY KEY (a, a))
CREATE TABLE t (a integer NULL NOT NULL)
CREATE TABLE t (a no_such_type)
CREATE TABLE t (a integer) WITH (no_such_option = 1)
CREATE TABLE missing.t (a integer)
UPDATE orders o SET status = s.name, total = total + s.store_id FROM stores s WHERE s.store_id = o.line
UPDATE orders SET total = t.total FROM (SELECT store_id, sum(amount) AS total FROM events GROUP BY 1) t JOIN stores USING (store_id) WHERE store_id = line AND region = 'north'
UPDATE orders o SET total = (SELECT max(amount) FROM events e WHERE e.store_id = o.line) WHERE NOT EXISTS (SELECT FROM orders p WHERE p.order_id > o.order_id + 1)
DELETE FROM orders USING stores s, events e WHERE s.store_id = line AND e.store_id = s.store_id AND e.channel = 'ios'
