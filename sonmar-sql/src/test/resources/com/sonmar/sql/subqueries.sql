SELECT name FROM stores s WHERE EXISTS (SELECT 1 FROM events e WHERE e.store_id = s.store_id)
SELECT name FROM stores s WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.store_id = s.store_id AND e.amount > s.store_id)
SELECT name, EXISTS (SELECT FROM events e WHERE e.store_id = s.store_id), (SELECT count(*) FROM events e WHERE e.store_id = s.store_id) FROM stores s
SELECT event_id, (SELECT name || '!' FROM stores s WHERE s.store_id = e.store_id), (SELECT 7 FROM stores s WHERE s.store_id = e.store_id) FROM events e
SELECT event_id, (SELECT name FROM stores s WHERE s.store_id >= e.store_id) FROM events e
SELECT event_id, (SELECT count(*) FROM stores s WHERE s.store_id = e.store_id OR e.store_id IS NULL) FROM events e
SELECT event_id, (SELECT count(*) FROM events f WHERE f.channel IS NOT DISTINCT FROM e.channel AND f.amount IS DISTINCT FROM e.amount) FROM events e
SELECT event_id FROM events e WHERE amount > (SELECT avg(amount) FROM events f WHERE f.store_id = e.store_id)
SELECT event_id, store_id IN (SELECT store_id FROM events f WHERE f.event_id > e.event_id), store_id NOT IN (SELECT store_id FROM events f WHERE f.event_id < e.event_id) FROM events e
SELECT event_id FROM events e WHERE store_id IN (SELECT max(store_id) FROM events f WHERE f.channel = e.channel)
SELECT event_id, amount > ANY (SELECT amount FROM events), amount >= ALL (SELECT amount FROM events WHERE amount IS NOT NULL), amount <> ANY (SELECT 3), amount = ALL (SELECT 3 FROM stores), amount < ALL (SELECT id FROM vacant) FROM events
SELECT event_id, amount < SOME (SELECT amount FROM events f WHERE f.store_id = e.store_id), channel LIKE ANY (SELECT 'w%' UNION SELECT NULL), channel NOT LIKE ALL (SELECT 'i%') FROM events e
SELECT event_id, (store_id, channel) IN (SELECT store_id, channel FROM events WHERE event_id IN (1, 4)), (store_id, channel) NOT IN (SELECT 2, 'web'), (store_id, amount) < ANY (SELECT store_id, 5 FROM stores) FROM events
SELECT 1 < ANY (SELECT 2), (1, 2) NOT IN (SELECT 1, 2), '3' > ALL (SELECT 2), NULL < ANY (SELECT 1)
SELECT 1 LIMIT (SELECT 1)
SELECT event_id FROM (SELECT event_id FROM events ORDER BY 1 LIMIT (SELECT count(*) FROM stores) OFFSET (SELECT 1)) t
SELECT store_id, (SELECT sum(event_id) FROM (SELECT event_id FROM events ORDER BY 1 LIMIT s.store_id) t) FROM stores s
SELECT name, ARRAY(SELECT event_id FROM events e WHERE e.store_id = s.store_id ORDER BY amount DESC), ARRAY(SELECT 1 WHERE false) FROM stores s
SELECT name, (SELECT event_id FROM events e WHERE e.store_id = s.store_id ORDER BY event_time DESC LIMIT 1) FROM stores s
SELECT n, (SELECT m FROM generate_series(1, 5) m WHERE m > n ORDER BY m DESC LIMIT 1 OFFSET 1) FROM generate_series(1, 5) n
SELECT n, (SELECT m FROM generate_series(1, 5) m WHERE m > n LIMIT -1) FROM generate_series(1, 5) n
SELECT name, (SELECT count(*) FROM events e WHERE EXISTS (SELECT FROM orders o WHERE o.line = s.store_id AND o.total > e.amount)) FROM stores s
SELECT name, (SELECT (SELECT (SELECT s.store_id + 1))) FROM stores s
SELECT (SELECT max(s.store_id)), (SELECT count(*) FROM events WHERE store_id < max(s.store_id)) FROM stores s
SELECT name FROM stores s WHERE (SELECT max(s.store_id)) > 1
SELECT region, (SELECT count(*) FROM stores t WHERE t.region = s.region) FROM stores s GROUP BY region HAVING EXISTS (SELECT WHERE s.region IS NOT NULL)
SELECT region, (SELECT s.name) FROM stores s GROUP BY region
SELECT sum((SELECT count(*) FROM events e WHERE e.store_id = s.store_id)) FROM stores s
SELECT name, (SELECT count(*) FROM (SELECT store_id FROM events WHERE store_id = s.store_id UNION SELECT line FROM orders WHERE line <> s.store_id) u) FROM stores s
SELECT name, (SELECT count(*) FROM (SELECT * FROM events WHERE store_id = s.store_id) e FULL JOIN (SELECT * FROM orders WHERE line = s.store_id) o ON e.event_id = o.line) FROM stores s
SELECT name, (SELECT count(e.event_id) FROM events e RIGHT JOIN orders o ON e.store_id = s.store_id AND e.event_id = o.line) FROM stores s
SELECT name, (SELECT count(*) FROM orders o JOIN (SELECT * FROM events WHERE store_id = s.store_id LIMIT 5) e ON e.event_id >= o.line) FROM stores s
SELECT x, (SELECT x::text FROM stores GROUP BY 1) FROM (VALUES (1.0), (1.00), (NULL)) t (x)
SELECT name, (WITH t AS (SELECT s.store_id AS id) SELECT (SELECT max(id) FROM t) + min(id) FROM t) FROM stores s
SELECT name, (SELECT max(v) FROM (VALUES (s.store_id), (2)) t (v)) FROM stores s
SELECT name, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY amount) r FROM events WHERE store_id = s.store_id) t) FROM stores s
SELECT CASE WHEN store_id > 5 THEN (SELECT store_id FROM events) ELSE 0 END FROM stores
SELECT CASE WHEN store_id > 2 THEN (SELECT store_id FROM events) ELSE 0 END FROM stores
SELECT CASE WHEN store_id > 0 THEN 1 ELSE (SELECT sum(1 / amount) FROM events) END FROM stores
SELECT CASE WHEN false THEN (SELECT 1 / 0) END
SELECT CASE WHEN store_id = 3 THEN (SELECT event_id FROM events e WHERE e.store_id = s.store_id) WHEN store_id = 1 THEN -1 ELSE (SELECT 4 / (s.store_id - 1)) END FROM stores s
SELECT coalesce(store_id, (SELECT store_id FROM events)), store_id > 0 OR (SELECT refunded FROM events) FROM stores
SELECT CASE WHEN amount <> 0 THEN 3 / amount IN (SELECT store_id FROM stores) END FROM events
SELECT CASE WHEN store_id > 5 THEN store_id IN (SELECT 1 / amount FROM events) END FROM stores
SELECT sum((SELECT 1 / e.amount)) FILTER (WHERE amount <> 0) FROM events e
SELECT (SELECT store_id FROM events) FROM vacant
SELECT * FROM stores s, LATERAL (SELECT s.name) t
SELECT * FROM stores s, generate_series(1, s.store_id)
SELECT * FROM stores s LEFT JOIN generate_series(2, s.store_id) WITH ORDINALITY g ON g.g < 3
SELECT name, t.* FROM stores s LEFT JOIN LATERAL (SELECT event_id, 1 AS one FROM events e WHERE e.store_id = s.store_id ORDER BY amount LIMIT 1) t ON true
SELECT name, t.* FROM stores s CROSS JOIN LATERAL (SELECT channel, sum(amount) FROM events e WHERE e.store_id <= s.store_id GROUP BY 1) t
SELECT name, o.line, t.* FROM stores s, orders o JOIN LATERAL (SELECT s.store_id + o.line AS total) t ON t.total > 3
SELECT * FROM stores s RIGHT JOIN LATERAL (SELECT s.name) t ON true
SELECT * FROM stores s, (SELECT s.name) t
SELECT name, event_id FROM stores s LEFT JOIN events e ON e.store_id = s.store_id AND e.amount = (SELECT max(amount) FROM events f WHERE f.store_id = s.store_id)
SELECT name, event_id FROM stores s FULL JOIN events e ON e.store_id = s.store_id AND e.event_id IN (SELECT line FROM orders) AND s.store_id < (SELECT 3)
SELECT name, event_id FROM stores s LEFT JOIN events e ON EXISTS (SELECT FROM orders o WHERE o.line = s.store_id AND o.line = e.event_id)
SELECT * FROM (stores JOIN events USING (store_id)) j (id) WHERE j.id = 1
SELECT generate_series(1, 2), generate_series(1, 3), unnest(ARRAY['a'])
SELECT name, generate_series(1, generate_series(1, store_id)) FROM stores
SELECT unnest(ARRAY[store_id, 1]) AS id, count(*) FROM stores GROUP BY 1
SELECT * FROM unnest(ARRAY[3, 4], ARRAY['a']) WITH ORDINALITY t (a, b, n)
SELECT * FROM generate_series((SELECT min(opened) FROM stores)::timestamp, (SELECT max(opened) FROM stores), '4 months') d
SELECT generate_subscripts(ARRAY[5, 6], 1), n FROM abs((SELECT -1)) WITH ORDINALITY t (v, n)
SELECT e, value, jsonb_array_elements_text('[1, "a", null]') FROM jsonb_array_elements('[{"a": 1}, null]') e
SELECT * FROM (VALUES ('{"b": "x", "a": null}'::jsonb), (NULL)) t (j), jsonb_each(j) e, jsonb_each_text(j), jsonb_object_keys(j)
SELECT * FROM jsonb_each('[]')
WITH RECURSIVE n AS (SELECT 1) SELECT * FROM n
WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 100) SELECT sum(n), count(*) FROM t
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT n FROM t LIMIT 5
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT 2 UNION SELECT (n * 3) % 7 FROM t) SELECT * FROM t a JOIN t b USING (n)
WITH RECURSIVE t AS (SELECT event_id, 1.0 AS weight, 'r' AS path FROM events WHERE event_id = 1 UNION ALL SELECT e.event_id, weight * 1.5, path || e.event_id FROM t JOIN events e ON e.store_id = t.event_id AND e.event_id > t.event_id) TABLE t
WITH RECURSIVE a AS (SELECT n + 1 AS n FROM b), b AS (SELECT 1 AS n UNION SELECT 2 ORDER BY 1 LIMIT 1) TABLE a
SELECT name, (WITH RECURSIVE t (n) AS (SELECT s.store_id UNION ALL SELECT n - 1 FROM t WHERE n > 0) SELECT sum(n) FROM t) FROM stores s
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1.5 FROM t) TABLE t
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION ALL SELECT 1) TABLE t
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT a.n FROM t a, t b) TABLE t
SELECT store_id FROM events INTERSECT ALL SELECT line FROM orders
SELECT store_id FROM events EXCEPT ALL SELECT store_id FROM stores EXCEPT ALL SELECT 2
SELECT count(*), count(DISTINCT j) FROM (SELECT j FROM (VALUES ('1.0'::jsonb), ('1.00'), ('{"a": [2]}'), ('{"a": [2.0]}')) t (j) GROUP BY j) g
SELECT count(DISTINCT j), count(*) FILTER (WHERE j IN ('1', '3')), count(*) FILTER (WHERE j = ANY (ARRAY['1'::jsonb])) FROM (VALUES ('1.0'::jsonb), ('1.00'), ('2')) t (j)
SELECT * FROM (VALUES ('1.0'::jsonb), ('2')) a (j) JOIN (VALUES ('1.00'::jsonb), ('2.0'), ('"1"')) b (k) ON j = k
SELECT j, j > '9', rank() OVER (ORDER BY j) FROM (VALUES ('10'::jsonb), ('9.5'), ('-1'), ('-1.5'), ('-10'), ('0'), ('"b"'), ('"ab"'), ('true'), ('null'), ('[]'), ('[3]'), ('[[]]'), ('[1, 2]'), ('{}'), ('{"b": 1}'), ('{"aa": 1}'), (NULL)) t (j) ORDER BY j
SELECT '1.0'::jsonb EXCEPT SELECT '1.00'
SELECT DISTINCT CASE WHEN refunded THEN 0 ELSE (SELECT count(*) FROM stores s WHERE s.store_id = e.store_id) END FROM events e ORDER BY 1
SELECT 1 WHERE 1 IN (SELECT store_id FROM stores)
SELECT event_id FROM events WHERE (store_id, amount) >= (SELECT min(store_id), max(total) FROM stores, orders)
SELECT event_id FROM events WHERE CASE WHEN event_id > 100 THEN 1 / (SELECT count(*) FROM vacant) END IS NULL
SELECT name, event_id FROM stores JOIN events USING (store_id) WHERE store_id IN (SELECT line FROM orders) AND amount >= (SELECT min(total) FROM orders)
WITH w AS (SELECT store_id, random() r FROM events GROUP BY 1) SELECT a.r = b.r FROM w a, w b WHERE a.store_id + 0 = b.store_id AND a.store_id = 9
WITH w AS (SELECT event_id, name, random() r FROM events LEFT JOIN stores USING (store_id)) SELECT a.r = b.r FROM w a JOIN w b USING (event_id) WHERE a.name = 'Beta'
WITH w AS (SELECT event_id, rank() OVER (ORDER BY amount) n, (SELECT max(line) FROM orders) m, random() r FROM events) SELECT a.n, b.m, a.r = b.r FROM w a JOIN w b USING (event_id)
WITH RECURSIVE r(n, x) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM r WHERE n < 9) SELECT count(DISTINCT x) FROM r
WITH RECURSIVE c AS (SELECT random() x), r(n, x) AS (SELECT 1, x FROM c UNION ALL SELECT n + 1, c.x FROM r, c WHERE n < 9) SELECT count(DISTINCT x) FROM r
WITH RECURSIVE r(n, x) AS (SELECT 1, random() UNION ALL SELECT n + 1, (SELECT max(random()) FROM events WHERE event_id > -n) FROM r WHERE n < 9) SELECT count(DISTINCT x) FROM r
SELECT count(DISTINCT (SELECT event_id FROM events WHERE event_id > -g ORDER BY random() LIMIT 1)) > 1 FROM generate_series(1, 100) g
SELECT count(DISTINCT (SELECT random() FROM events WHERE event_id > -g LIMIT 1)) FROM generate_series(1, 9) g
SELECT count(DISTINCT (SELECT sum(random()) FROM generate_series(g, g + 2))) FROM generate_series(1, 9) g
SELECT count(DISTINCT (SELECT random() + x)) FROM (SELECT g % 2 AS x FROM generate_series(1, 20) g) t;
SELECT count(*), count(DISTINCT r) FROM (SELECT g % 2 AS x FROM generate_series(1, 20) g) t, LATERAL (SELECT random() AS r FROM generate_series(x, 2)) s;
SELECT count(*) FROM (SELECT (SELECT name FROM stores), (SELECT max(amount) FROM stores) FROM events) t
SELECT event_id, (SELECT s.n AS channel FROM generate_series(1, 3) s (n) ORDER BY channel COLLATE "C" DESC, s.n LIMIT 1) FROM events
SELECT event_id, (SELECT count(*) AS channel FROM generate_series(1, 3) GROUP BY channel COLLATE "C") FROM events
SELECT DISTINCT ON ((SELECT count(*) FROM events o WHERE o.store_id = e.store_id)) event_id FROM events e ORDER BY (SELECT count(*) FROM events o WHERE o.store_id = e.store_id), event_id
SELECT DISTINCT ON ((SELECT 1 + 1)) event_id FROM events ORDER BY (SELECT 1 + 1), event_id
SELECT DISTINCT (SELECT max(o.event_id) FROM events o WHERE o.store_id = e.store_id) FROM events e ORDER BY (SELECT max(o.event_id) FROM events o WHERE o.store_id = e.store_id)
SELECT store_id, store_id IN (SELECT 1), count(*) FROM events GROUP BY ROLLUP (store_id, store_id IN (SELECT 1))
SELECT store_id IN (SELECT 1), grouping(store_id IN (SELECT 1)), count(*) FROM events GROUP BY CUBE (store_id IN (SELECT 1))
SELECT (SELECT (SELECT n + e.store_id) FROM generate_series(2, 2) n), count(*) FROM events e GROUP BY (SELECT (SELECT n + e.store_id) FROM generate_series(2, 2) n)
SELECT store_id, (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3) SELECT sum(n) FROM r) FROM events GROUP BY ROLLUP (store_id, (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3) SELECT sum(n) FROM r))
SELECT (SELECT a + 1), (SELECT b + 1), (SELECT a - b), (SELECT b - a), (SELECT (SELECT a + 1) + (SELECT n + 1) FROM generate_series(5, 5) n) FROM (VALUES (1, 20), (3, 40)) v (a, b)
SELECT CASE WHEN a > 0 THEN (SELECT 6 / a) END, CASE WHEN a < 0 THEN (SELECT 6 / a) END FROM (VALUES (-1), (0), (2)) v (a)
SELECT (SELECT a + 1), sum((SELECT a + 1)), rank() OVER (ORDER BY (SELECT a + 1)) FROM (VALUES (1), (1), (2), (3)) v (a) WHERE (SELECT a + 1) < 4 GROUP BY a HAVING (SELECT a + 1) > 0
SELECT floor(random() * 0) + store_id, count(*) FROM events GROUP BY floor(random() * 0) + store_id
SELECT count(*) FROM (SELECT DISTINCT floor(random() * 2) FROM generate_series(1, 200) ORDER BY floor(random() * 2)) s
SELECT count(*) FROM (SELECT random() AS r FROM generate_series(1, 2000) ORDER BY random() LIMIT 20) s WHERE r < 0.1
SELECT 1 + (floor(random() * 0) + store_id), grouping(floor(random() * 0) + store_id) FROM events GROUP BY ROLLUP (floor(random() * 0) + store_id)
SELECT c, x FROM (VALUES ('a'), ('b')) v (c), LATERAL (SELECT c AS x FROM generate_series(1, 2) GROUP BY ROLLUP (c COLLATE "C")) s
SELECT c, x FROM (VALUES ('a'), ('b')) v (c), LATERAL (SELECT c COLLATE "C" AS x FROM generate_series(1, 2) GROUP BY ROLLUP (c COLLATE "C")) s
SELECT (SELECT count(x) FROM (SELECT c COLLATE "C" AS x FROM generate_series(1, 2) GROUP BY ROLLUP (c)) s) FROM (VALUES ('a'), ('b')) v (c)
SELECT (SELECT count(x) FROM (SELECT c AS x FROM generate_series(1, 2) GROUP BY ROLLUP (c COLLATE "default")) s) FROM (VALUES ('a'), ('b')) v (c)
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b ON CASE WHEN a > 5 THEN b = (SELECT generate_series(1, 2)) ELSE a = b END
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b ON b = CASE WHEN a > 2 THEN (SELECT generate_series(1, 2)) ELSE a END
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b ON a = CASE WHEN b = 1 THEN (SELECT generate_series(1, b)) ELSE b END
SELECT a, b FROM generate_series(1, 3) a RIGHT JOIN generate_series(2, 4) b ON a = coalesce(b, (SELECT generate_series(1, 2)))
SELECT a, b FROM generate_series(1, 3) a FULL JOIN generate_series(2, 4) b ON b = CASE WHEN a > 1 THEN a ELSE (SELECT generate_series(1, a)) END
SELECT a, b FROM generate_series(0, 3) a LEFT JOIN generate_series(1, 3) b ON a = b AND CASE WHEN 6 / a > 2 THEN b = (SELECT 1) ELSE a = b END
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 4) b ON CASE WHEN a = 1 THEN b = (SELECT max(a + g) FROM generate_series(0, 1) g) WHEN b = 4 THEN a = (SELECT b - 2) ELSE b = (SELECT max(a + g) FROM generate_series(0, 1) g) - 1 END
SELECT x FROM (VALUES ('a'), ('b')) v (c), LATERAL (SELECT c || 'x' AS x FROM generate_series(1, 2) GROUP BY ROLLUP ((c || 'x') COLLATE "C")) s
SELECT c, c COLLATE "C", grouping(c COLLATE "C"), max(c COLLATE "C") FROM (VALUES ('a')) v (c) WHERE c COLLATE "C" > '' GROUP BY ROLLUP (c, c COLLATE "C")
SELECT c COLLATE "C", 'x'::text COLLATE "C", rank() OVER (ORDER BY c COLLATE "C") FROM (VALUES ('a'), ('b')) v (c) GROUP BY ROLLUP (c) ORDER BY c COLLATE "C"
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(2, 4) b ON CASE WHEN b > 5 THEN a = (SELECT generate_series(1, a)) ELSE a = b END
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(2, 4) b ON CASE WHEN a + b > 9 OR EXISTS (SELECT WHERE a > 5) THEN (SELECT 1 / (b - 2)) > 0 ELSE a < 3 END
SELECT a, b FROM generate_series(1, 3) a LEFT JOIN generate_series(2, 4) b ON CASE WHEN b < 5 THEN a = (SELECT generate_series(1, a)) END
SELECT a, b FROM generate_series(1, 3) a RIGHT JOIN generate_series(2, 4) b ON CASE WHEN b > 5 THEN a = (SELECT generate_series(1, a)) ELSE a = b END
SELECT a, b FROM generate_series(1, 3) a RIGHT JOIN generate_series(2, 4) b ON CASE WHEN a + b > 9 OR EXISTS (SELECT WHERE a > 5) THEN (SELECT 1 / (b - 2)) > 0 ELSE a < 3 END
SELECT a, b FROM generate_series(1, 3) a RIGHT JOIN generate_series(2, 4) b ON CASE WHEN b < 5 THEN a = (SELECT generate_series(1, a)) END
SELECT name, event_id FROM stores s RIGHT JOIN events e ON e.store_id = s.store_id AND EXISTS (SELECT FROM orders WHERE line = s.store_id AND line < e.event_id)
SELECT a, b FROM generate_series(1, 3) a FULL JOIN generate_series(2, 4) b ON a = b AND CASE WHEN b > 5 THEN a = (SELECT generate_series(1, a)) ELSE a = b END
SELECT a, b FROM generate_series(1, 3) a FULL JOIN generate_series(2, 4) b ON a = b AND CASE WHEN a + b > 9 OR EXISTS (SELECT WHERE a > 5) THEN (SELECT 1 / (b - 2)) > 0 ELSE a < 3 END
SELECT a, b FROM generate_series(1, 3) a FULL JOIN generate_series(2, 4) b ON a = b AND CASE WHEN b < 5 THEN a = (SELECT generate_series(1, a)) END
SELECT name, event_id FROM stores s FULL JOIN events e ON e.store_id = s.store_id AND EXISTS (SELECT FROM orders WHERE line = s.store_id AND line < e.event_id)
