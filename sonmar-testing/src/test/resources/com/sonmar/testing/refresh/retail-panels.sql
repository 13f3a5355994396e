-- One panel a line. $facts is either fact table, and $window a condition on t. Each result is fully specified.
-- The latest or top rows of each group
SELECT DISTINCT ON (store) store, t, id, amount, score FROM $facts WHERE $window ORDER BY store, t DESC, id
SELECT DISTINCT ON (kind) kind, t, id FROM $facts ORDER BY kind, t DESC NULLS LAST, id
SELECT store, id, n FROM (SELECT store, id, row_number() OVER (PARTITION BY store ORDER BY amount * quantity DESC NULLS LAST, id) n FROM $facts WHERE $window) r WHERE n <= 3
SELECT kind, score, n FROM (SELECT kind, score, rank() OVER (PARTITION BY kind ORDER BY score, id DESC) n FROM $facts WHERE $window) r WHERE kind <> 'kind1' AND n BETWEEN 2 AND 4
SELECT area, id, n FROM (SELECT area, id, dense_rank() OVER (PARTITION BY area ORDER BY t DESC NULLS LAST) n FROM $facts JOIN stores USING (store) WHERE $window) r WHERE n IN (1, 2)
SELECT id FROM (SELECT id, rank() OVER (ORDER BY amount / 7 DESC NULLS LAST, id) n FROM $facts WHERE $window) r WHERE 5 > n
SELECT kind, count(*), sum(amount) FROM (SELECT DISTINCT ON (basket) basket, kind, amount FROM $facts WHERE $window ORDER BY basket, t DESC, id) l GROUP BY 1
SELECT s.store, l.id FROM (SELECT generate_series(0, 299) store) s, LATERAL (SELECT id FROM $facts f WHERE f.store = s.store AND $window ORDER BY t DESC, id LIMIT 2) l
SELECT * FROM (SELECT store, product, sum(amount) total, rank() OVER (PARTITION BY store ORDER BY sum(amount) DESC NULLS LAST, product) n FROM $facts WHERE $window GROUP BY 1, 2) r WHERE n <= 3
SELECT DISTINCT ON (category) category, product, total FROM (SELECT product, sum(amount) total FROM $facts WHERE $window GROUP BY 1) s JOIN products USING (product) ORDER BY category, total DESC, product
SELECT store, max(t) FROM $facts GROUP BY 1
-- Joins to large tables that change
SELECT category, count(*), sum(amount), max(amount), stddev(quantity) FROM $facts JOIN products USING (product) WHERE $window GROUP BY 1
SELECT category, kind, sum(amount - cost * quantity), avg(cost), count(cost), max(amount * cost) FROM $facts LEFT JOIN products USING (product) WHERE $window GROUP BY 1, 2
SELECT store, count(*) FILTER (WHERE category = 'c1'), sum(CASE WHEN cost > 5 THEN amount WHEN category = 'c2' THEN cost ELSE 0 END), sum(weight) FROM products p RIGHT JOIN $facts f ON f.product = p.product WHERE $window GROUP BY 1
SELECT area, category, count(DISTINCT f.product), sum(amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY cost) FROM stores s, products p, $facts f WHERE s.store = f.store AND p.product = f.product AND $window GROUP BY 1, 2
SELECT o.kind, category, count(*), sum(e.amount) FROM events e JOIN orders o ON o.id = e.basket JOIN products p ON p.product = e.product WHERE e.$window GROUP BY 1, 2
SELECT category, sum(amount * rate) FROM $facts JOIN products USING (product) JOIN stores USING (store) WHERE $window GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 3
SELECT count(*), sum(amount) FROM $facts JOIN products USING (product) WHERE $window AND category = 'c3' AND cost = 0.75
SELECT count(*), sum(amount) FROM $facts WHERE $window AND product IN (SELECT product FROM products WHERE cost > 1)
-- Semi-joins and anti-joins within a window
SELECT count(DISTINCT basket) FROM $facts a WHERE kind = 'kind0' AND $window AND NOT EXISTS (SELECT FROM $facts b WHERE b.basket = a.basket AND kind = 'kind2' AND $window)
SELECT store, count(*), sum(amount) FROM events WHERE $window AND basket IN (SELECT basket FROM orders WHERE quantity > 3 AND $window) AND NOT EXISTS (SELECT FROM events r WHERE r.basket = events.basket AND kind = 'kind1' AND quantity = 2 AND $window) GROUP BY 1
SELECT store, count(*) FROM $facts WHERE $window AND basket NOT IN (SELECT basket FROM $facts WHERE kind = 'kind2' AND basket IS NOT NULL AND $window) GROUP BY 1
SELECT count(*) FROM $facts a WHERE $window AND EXISTS (SELECT FROM $facts b WHERE b.basket = a.basket AND b.t > a.t AND kind = 'kind1' AND $window)
SELECT count(DISTINCT a.basket) FROM (SELECT * FROM $facts WHERE $window) a LEFT JOIN (SELECT DISTINCT basket FROM $facts WHERE kind = 'kind2' AND $window) b USING (basket) WHERE b.basket IS NULL
SELECT category, count(*) FROM products p WHERE NOT EXISTS (SELECT FROM $facts f WHERE f.product = p.product AND $window) GROUP BY 1
-- The current time beside another column, or in an argument
SELECT store, count(*), sum(amount), min(due) FROM $facts WHERE due < $now AND kind <> 'kind1' GROUP BY 1
SELECT CASE WHEN $now - due > interval '2 days' THEN 'old' WHEN due < $now THEN 'late' END, count(*), sum(amount) FILTER (WHERE due > $now - interval '1 hour') FROM $facts WHERE $window GROUP BY 1
SELECT kind, round(avg(extract(epoch FROM $now - due) / 60), 3), sum($now - due) FROM $facts WHERE $window GROUP BY 1
SELECT store, avg(extract(epoch FROM $now - t)), sum(extract(epoch FROM due - $now)) FILTER (WHERE store > 1), min($now - t), max(extract(epoch FROM $now - due)), max(due - $now) FROM $facts WHERE $window GROUP BY 1
SELECT count(*) FROM (SELECT basket FROM $facts WHERE $window GROUP BY 1 HAVING max(due) < $now) b
-- Aggregates of aggregates
SELECT store, avg(total), max(total), count(*) FROM (SELECT store, basket, sum(amount) total FROM $facts WHERE $window GROUP BY 1, 2) b GROUP BY 1
SELECT n, count(*), percentile_disc(0.9) WITHIN GROUP (ORDER BY top) FROM (SELECT count(*) n, max(score) top FROM $facts WHERE $window GROUP BY basket HAVING sum(quantity) > 2) b GROUP BY 1
SELECT avg(n) FROM (SELECT count(DISTINCT product) n FROM $facts WHERE $window GROUP BY basket) b
SELECT category, avg(total) FROM (SELECT product, sum(amount) total FROM $facts WHERE $window GROUP BY 1) s JOIN products USING (product) GROUP BY 1
SELECT n, count(*) FROM (SELECT count(*) n FROM (SELECT basket, kind FROM $facts WHERE $window GROUP BY 1, 2) k GROUP BY basket) b GROUP BY 1
-- Neighbours within a key, lists and percentiles
SELECT count(*) FILTER (WHERE gap IS NULL OR gap > interval '15 seconds'), max(gap) FROM (SELECT t - lag(t) OVER (PARTITION BY basket ORDER BY t) gap FROM $facts WHERE $window) g
SELECT avg(n), count(*) FROM (SELECT count(*) n FROM (SELECT basket, sum(is_first) OVER (PARTITION BY basket ORDER BY t) visit FROM (SELECT basket, t, CASE WHEN t - lag(t) OVER (PARTITION BY basket ORDER BY t) <= interval '15 seconds' THEN 0 ELSE 1 END is_first FROM $facts WHERE $window) f) v GROUP BY basket, visit) s
SELECT previous, kind, count(*) FROM (SELECT kind, lag(kind) OVER (PARTITION BY basket ORDER BY t, id) previous FROM $facts WHERE $window) s GROUP BY 1, 2
SELECT store, string_agg(kind, ',' ORDER BY t, id), array_agg(quantity ORDER BY id DESC), count(*) FROM $facts WHERE $window AND product < 40 GROUP BY 1
SELECT kind, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.99) WITHIN GROUP (ORDER BY amount) FROM $facts WHERE $window GROUP BY 1
