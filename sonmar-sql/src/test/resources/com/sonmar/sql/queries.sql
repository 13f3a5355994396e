SELECT * FROM events
SELECT FROM events
TABLE stores
SELECT e.*, public.stores.name, stores.* FROM public.events e, stores WHERE e.store_id = stores.store_id
SELECT a, name FROM stores s (a) WHERE s.a > 1
SELECT event_id FROM events WHERE event_time BETWEEN '2024-01-01T10:00:00Z' AND '2024-01-01T11:00:00Z'
SELECT event_id FROM events WHERE false
SELECT event_id FROM events WHERE NULL
SELECT event_id FROM events WHERE refunded
SELECT count(*) FROM events
SELECT count(*), count(id), sum(id), min(label), avg(id) FROM vacant
SELECT 1 FROM events HAVING true
SELECT 1 FROM events HAVING false
SELECT count(*) FROM events HAVING 1 = 2
SELECT * FROM (SELECT count(*) FROM events) t WHERE false
SELECT 1 FROM (SELECT count(*) FROM vacant) t
SELECT count(*) FROM (SELECT DISTINCT channel FROM events) t
SELECT count(*) FROM vacant GROUP BY ()
SELECT 'a', count(*) FROM vacant GROUP BY 1
SELECT 'a', count(*) FROM events GROUP BY 1
SELECT channel, count(*), sum(amount), avg(amount), count(DISTINCT store_id), max(event_time), bool_or(refunded) FROM events GROUP BY channel
SELECT sum(amount) FILTER (WHERE refunded), count(*) FILTER (WHERE channel = 'web'), sum(10 / amount) FILTER (WHERE amount <> 0) FROM events
SELECT date_trunc('hour', event_time) AS hour, count(*) FROM events GROUP BY date_trunc('hour', event_time) ORDER BY 1
SELECT date_trunc('day', event_time) AS hour, count(*) FROM events GROUP BY date_trunc('hour', event_time) ORDER BY 1
SELECT date_trunc('day', event_time) AS hour, count(*) FROM events GROUP BY date_trunc('day', event_time) ORDER BY 1
SELECT channel, store_id FROM events GROUP BY 1, 2 ORDER BY 1, 2
SELECT channel, store_id FROM events GROUP BY 1, 2 ORDER BY 2, 1
SELECT channel, store_id FROM events GROUP BY (channel, store_id), channel
SELECT store_id % 2 AS store_id, count(*) FROM events GROUP BY store_id
SELECT store_id % 2 AS parity, count(*) FROM events GROUP BY parity HAVING count(*) > 1 ORDER BY count(*) DESC, parity
SELECT (store_id + 1) * 2, sum(amount) / count(*) FROM events GROUP BY store_id + 1
SELECT s.store_id, s.name, count(e.event_id) FROM stores s LEFT JOIN events e USING (store_id) GROUP BY s.store_id ORDER BY s.region, s.name
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.25) WITHIN GROUP (ORDER BY amount DESC) FROM events
SELECT * FROM (SELECT channel, count(*) n FROM events GROUP BY 1) t WHERE channel <> 'ios' AND n > 1
SELECT DISTINCT channel, 'x', channel FROM events ORDER BY channel DESC
SELECT DISTINCT count(*) FROM events GROUP BY channel ORDER BY count(*)
SELECT event_id AS amount FROM events ORDER BY amount DESC
SELECT event_id FROM events ORDER BY amount NULLS FIRST, event_id
SELECT event_id, 'a' FROM events ORDER BY -amount DESC NULLS LAST, 2, 1, 1 DESC LIMIT 3 OFFSET 1
SELECT event_id FROM events ORDER BY 1 OFFSET 2 ROWS FETCH FIRST 2 ROWS ONLY
SELECT event_id FROM events ORDER BY 1 FETCH NEXT ROW ONLY
SELECT event_id FROM events ORDER BY 1 LIMIT ALL OFFSET NULL
SELECT event_id FROM events ORDER BY 1 LIMIT 1.6
SELECT event_id FROM events ORDER BY 1 LIMIT '2'
SELECT event_id FROM events LIMIT 0
SELECT count(*) FROM (SELECT * FROM events LIMIT 4) t
SELECT channel FROM (SELECT * FROM events ORDER BY event_id LIMIT 3) t WHERE event_id > 1
SELECT 1 UNION SELECT 2.5 UNION SELECT 1 ORDER BY 1
SELECT NULL UNION ALL SELECT 1
SELECT '2024-01-01' AS d UNION SELECT opened FROM stores ORDER BY d
SELECT store_id FROM events INTERSECT SELECT store_id FROM stores
SELECT store_id FROM events EXCEPT SELECT store_id FROM stores EXCEPT SELECT 9
SELECT channel FROM events INTERSECT SELECT region FROM stores
SELECT 1 UNION ALL SELECT 2 INTERSECT SELECT 3 UNION ALL SELECT 1
(SELECT event_id FROM events ORDER BY 1 DESC LIMIT 2) UNION ALL (SELECT 1) ORDER BY 1
((SELECT event_id FROM events)) ORDER BY amount, event_id
SELECT n FROM (SELECT event_id n, channel c FROM events UNION ALL SELECT store_id, name FROM stores) t WHERE n < 3
SELECT count(*) FROM (SELECT * FROM stores UNION ALL SELECT * FROM stores) t
SELECT * FROM ((SELECT 1) UNION SELECT 2) t (n), ((SELECT 3) a CROSS JOIN (SELECT 4) b)
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
VALUES (1), (2) ORDER BY -column1
VALUES ((SELECT max(store_id) FROM stores)), (0)
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) AS v (id) WHERE column2 = 'b'
WITH a AS (SELECT * FROM events WHERE amount > 0), b (n) AS MATERIALIZED (SELECT count(*) FROM a) SELECT x.event_id, y.channel, n FROM a x JOIN a y ON x.event_id < y.event_id, b
WITH events AS (SELECT event_id FROM events WHERE event_id = 1) SELECT * FROM events, (WITH events AS (SELECT 2 AS two) TABLE events) t
SELECT event_id, name FROM events e JOIN stores s ON s.store_id = e.store_id AND s.name <> 'Beta'
SELECT event_id, name FROM events e LEFT JOIN stores s ON s.store_id = e.store_id AND e.amount > 3 AND s.name <> 'Beta'
SELECT event_id, name FROM events e LEFT OUTER JOIN stores s ON s.store_id = e.store_id WHERE s.name IS NULL
SELECT event_id, name FROM events e RIGHT JOIN stores s ON s.store_id = e.store_id AND s.store_id = 1 WHERE e.amount IS DISTINCT FROM 3
SELECT event_id, name FROM events e LEFT JOIN stores s ON false
SELECT event_id, one FROM events e LEFT JOIN (SELECT store_id, 1 AS one FROM stores) s USING (store_id) WHERE one IS NULL
SELECT * FROM events FULL JOIN stores USING (store_id)
SELECT * FROM events RIGHT JOIN stores USING (store_id)
SELECT store_id, count(*) FROM events FULL JOIN stores USING (store_id) GROUP BY store_id
SELECT * FROM events NATURAL JOIN stores
SELECT count(*) FROM events, stores, orders
SELECT a.name, b.name, c.name FROM stores a JOIN stores b JOIN stores c ON b.store_id < c.store_id ON a.store_id < b.store_id
SELECT h.name, channel, sum(amount) FROM holidays h JOIN events e ON e.event_time >= (h.day + time '10:00') AT TIME ZONE 'UTC' AND e.event_time < (h.day + time '10:00') AT TIME ZONE 'UTC' + interval '1 hour' GROUP BY 1, 2
SELECT h.name, count(*) FROM events e, holidays h WHERE (e.event_time AT TIME ZONE 'America/New_York')::date = h.day GROUP BY 1
SELECT event_id FROM events e JOIN stores s ON s.store_id = e.store_id AND s.store_id IN (SELECT min(store_id) FROM stores)
SELECT (SELECT max(amount) FROM events), (SELECT id FROM vacant), (SELECT 1)::text, ((SELECT 1) + 2), EXISTS (SELECT FROM stores), NOT EXISTS (TABLE vacant)
SELECT event_id FROM events WHERE amount > (SELECT avg(amount) FROM events)
SELECT channel, sum(amount) / (SELECT sum(amount) FROM events) FROM events GROUP BY 1 HAVING count(*) IN (SELECT store_id FROM stores) ORDER BY (SELECT 1), 1
SELECT sum(amount - (SELECT min(amount) FROM events)) FROM events
SELECT event_id FROM events WHERE store_id IN (SELECT store_id FROM stores) AND EXISTS (SELECT 1) AND NOT EXISTS (TABLE vacant)
SELECT event_id FROM events WHERE store_id NOT IN (SELECT store_id FROM stores)
SELECT event_id FROM events WHERE store_id NOT IN (SELECT id FROM vacant)
SELECT store_id FROM stores WHERE store_id NOT IN (SELECT store_id FROM events)
SELECT event_id, store_id IN (SELECT store_id FROM stores), event_id = ANY (SELECT store_id FROM events), amount <> ALL (SELECT store_id FROM stores), NULL IN (SELECT id FROM vacant) FROM events
SELECT * FROM orders WHERE (order_id, line) IN (SELECT event_id + 6, store_id FROM events)
SELECT * FROM generate_series(1, 3)
SELECT g, n FROM generate_series(1, 10000000000, 4000000000) g, generate_series(1.5, 3) AS t (n)
SELECT * FROM generate_series('2024-01-01'::date, '2024-01-03', '1 day') d
SELECT * FROM generate_series(timestamp '2024-01-01', '2024-01-02', interval '12 hours') d
SELECT generate_series(1, 3) * 2
SELECT * FROM unnest(ARRAY['a', 'b']) u, upper('c')
SELECT count(DISTINCT r) FROM (SELECT random() r FROM events, stores) t
SELECT count(DISTINCT random()) FROM (SELECT 1 FROM events UNION ALL VALUES (1), (1) UNION ALL SELECT 1 FROM generate_series(1, 5) UNION ALL SELECT 1 FROM events GROUP BY channel) t
SELECT count(*) FROM events WHERE random() = random()
SELECT (SELECT store_id FROM stores)
SELECT (SELECT 1, 2)
SELECT 1 IN (SELECT 1, 2)
SELECT missing FROM events
SELECT e.missing FROM events e
SELECT events.event_id FROM events e
SELECT x.* FROM events
SELECT *
SELECT * FROM missing
SELECT * FROM missing.events
SELECT store_id FROM events, stores
SELECT 1 FROM events, events
SELECT 1 FROM stores s (a, b, c, d, e)
SELECT * FROM (SELECT 1)
SELECT * FROM events JOIN stores
SELECT * FROM events JOIN stores USING (name)
SELECT * FROM events JOIN stores USING (store_id, store_id)
SELECT * FROM events JOIN stores ON 1
SELECT * FROM events WHERE amount
SELECT channel, count(*) FROM events
SELECT amount FROM events GROUP BY channel
SELECT status FROM orders GROUP BY order_id
SELECT channel FROM events GROUP BY channel ORDER BY amount
SELECT count(*) FROM events GROUP BY 1
SELECT 1 FROM events WHERE count(*) > 1
SELECT sum(count(*)) FROM events
SELECT count() FROM events
SELECT sum(channel) FROM events
SELECT channel FROM events GROUP BY 2
SELECT channel FROM events ORDER BY 0
SELECT channel FROM events ORDER BY 'a'
SELECT channel a, amount a FROM events ORDER BY a
SELECT event_id AS a FROM events ORDER BY a + 1
SELECT DISTINCT channel FROM events ORDER BY amount
SELECT 1 LIMIT -1
SELECT 1 OFFSET -1
SELECT 1 LIMIT true
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT 1 AS a UNION SELECT 2 ORDER BY a + 1
VALUES (1), (1, 2)
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
SELECT * FROM generate_series(1)
SELECT * FROM generate_series('1', '2')
SELECT count(*) FROM (SELECT random() r FROM events, stores) t WHERE r < 0.5 HAVING max(r) >= 0.5
SELECT count(DISTINCT r) FROM (SELECT random() r FROM generate_series(timestamp '2024-01-01', '2024-01-09', '1 day')) t
WITH t AS (SELECT event_id, random() r FROM events) SELECT count(*) FROM t a JOIN t b ON a.event_id = b.event_id AND a.r = b.r
SELECT count(*) FROM (SELECT event_id, random() r FROM events) t, stores GROUP BY event_id, r
SELECT e.channel, h.name, sum(amount) FILTER (WHERE refunded) FROM events e JOIN holidays h ON e.event_time >= h.day::timestamp AT TIME ZONE 'America/New_York' AND e.event_time < (h.day + 1)::timestamp AT TIME ZONE 'America/New_York' GROUP BY 1, 2 UNION ALL SELECT channel, 'now', sum(amount) FROM events WHERE event_time > '2024-07-01' GROUP BY channel ORDER BY 1, 2
SELECT g, coalesce(n, 0) FROM generate_series('2024-01-01 09:00'::timestamptz, '2024-01-01 12:00', '1 hour') g LEFT JOIN (SELECT date_trunc('hour', event_time) h, count(*) n FROM events GROUP BY 1) t ON h = g ORDER BY g
SELECT round(100.0 * count(*) FILTER (WHERE refunded) / nullif(count(*), 0), 2), count(1), count(NULL), sum(1), max('a') FROM events
SELECT count(*) FROM events ORDER BY count(*), max(amount)
SELECT 1 FROM events ORDER BY count(*)
SELECT CASE WHEN amount > 3 THEN 'a' ELSE 'b' END, count(*) FROM events GROUP BY CASE WHEN amount > 3 THEN 'a' ELSE 'b' END
SELECT store_id IN (SELECT store_id FROM stores), count(*) FROM events GROUP BY 1
SELECT store_id IN (SELECT store_id FROM stores), count(*) FROM events GROUP BY store_id
SELECT e.channel FROM events e GROUP BY channel HAVING e.channel > 'a' ORDER BY e.channel || 'x'
SELECT * FROM stores GROUP BY store_id
SELECT DISTINCT lower(channel) FROM events ORDER BY lower(channel) LIMIT 2
SELECT DISTINCT channel FROM events GROUP BY channel, store_id
SELECT count(*) FROM (SELECT count(*) FROM events GROUP BY channel) t
SELECT max(n), count(*) FROM (SELECT channel, count(*) n, sum(1 / (event_id - 1)) FROM events GROUP BY channel) t
SELECT count(*) FROM (SELECT * FROM events ORDER BY amount) t
SELECT count(*) FROM (SELECT FROM events LIMIT 2) t, stores
SELECT count(*) FROM (SELECT (SELECT max(store_id) FROM stores) FROM events) t
SELECT count(*) FROM events LEFT JOIN vacant ON true
SELECT count(*) FROM vacant FULL JOIN stores ON true WHERE 1 = 1
SELECT event_id FROM events e LEFT JOIN stores s USING (store_id) WHERE coalesce(s.name, 'none') = 'none'
SELECT * FROM (SELECT event_id, (SELECT max(store_id) FROM stores) m FROM events) t WHERE m > event_id AND m > 2
SELECT * FROM (SELECT event_id, (SELECT id FROM vacant) m FROM events) t WHERE m IS NOT NULL
SELECT * FROM (SELECT event_id FROM events WHERE store_id IN (SELECT store_id FROM stores) AND NOT EXISTS (TABLE vacant)) t WHERE event_id > 1
SELECT * FROM (SELECT 1 a) t FULL JOIN (SELECT 2.5 a) u USING (a) JOIN (VALUES (1::bigint)) v (a) USING (a)
SELECT * FROM (SELECT 1 a, 2 a) t
SELECT a FROM (SELECT 1 a, 2 a) t
SELECT amount FROM events UNION SELECT total FROM orders UNION SELECT 4
SELECT name FROM stores UNION SELECT channel FROM events ORDER BY 1 LIMIT 3
SELECT name FROM stores UNION SELECT 'more than ten characters'
SELECT coalesce(name, 'more than ten characters'), name = 'more than ten characters', name IN ('Alpha', 'more than ten characters') FROM stores RIGHT JOIN events USING (store_id)
SELECT amount = '10.504', amount IN ('10.504', 3), amount > 2.999, coalesce(amount, '1.234'), CASE WHEN refunded THEN amount ELSE '1.234' END FROM events
SELECT store_id IN (1, 2.5, 3000000000), event_time IN ('2024-01-01 11:00', date '2024-01-01') FROM events
SELECT event_id FROM events WHERE amount IN (SELECT event_id FROM events) OR channel IN (SELECT name FROM stores)
SELECT 1.5 UNION ALL SELECT 2.25 UNION ALL SELECT 100
SELECT 1 WHERE EXISTS (SELECT count(*) FROM vacant) AND NOT EXISTS (SELECT 1 FROM events LIMIT 0)
SELECT * FROM (SELECT event_id FROM events ORDER BY amount DESC, event_id) t LIMIT 10
(SELECT event_id FROM events LIMIT 2) ORDER BY amount DESC, event_id
((SELECT event_id FROM events LIMIT 3) OFFSET 1) ORDER BY 1 DESC
(SELECT store_id FROM events ORDER BY 1) FETCH FIRST ROW WITH TIES
(WITH w AS (TABLE events) SELECT event_id FROM w) ORDER BY amount, event_id
(SELECT 1 LIMIT 1) LIMIT 2
(SELECT 1 ORDER BY 1) ORDER BY 1
SELECT name 'a' UNION SELECT repeat('b', 70) UNION SELECT channel FROM events
SELECT s.name, s.upper, s.length FROM unnest(ARRAY['a', 'bc']) s
SELECT s.absent FROM unnest(ARRAY['a', 'bc']) s
SELECT count(d), count(*) FROM events, current_date d, localtimestamp
SELECT name FROM stores UNION SELECT name 'more than ten characters'
SELECT repeat(name, 20)::varchar FROM stores UNION SELECT name 'a'
