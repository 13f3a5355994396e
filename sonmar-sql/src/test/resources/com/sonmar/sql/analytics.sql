SELECT event_id, row_number() OVER (ORDER BY event_id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM events WINDOW w AS (ORDER BY channel)
SELECT event_id, ntile(4) OVER w, ntile(NULL) OVER w, lag(amount) OVER w, lead(channel, 2, 'none') OVER w, lag(store_id, -1, 0) OVER w, lag(amount, store_id, 0) OVER w FROM events WINDOW w AS (ORDER BY event_id)
SELECT event_id, first_value(amount) OVER w, last_value(amount) OVER w, nth_value(amount, 2) OVER (w ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) FROM events WINDOW p AS (PARTITION BY channel), w AS (p ORDER BY event_id)
SELECT event_id, sum(amount) OVER (), avg(amount) OVER (PARTITION BY store_id), count(*) FILTER (WHERE refunded) OVER (ORDER BY store_id), min(channel) OVER (ORDER BY event_id ROWS 1 PRECEDING), stddev(amount) OVER (ORDER BY event_id) FROM events
SELECT event_id, sum(event_id) OVER (ORDER BY store_id RANGE BETWEEN 1 PRECEDING AND 7 FOLLOWING), count(*) OVER (ORDER BY amount DESC NULLS LAST RANGE BETWEEN 3 PRECEDING AND 0.5 PRECEDING), sum(amount) OVER (ORDER BY event_time RANGE '1 hour' PRECEDING) FROM events
SELECT event_id, count(*) OVER (ORDER BY event_id RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING), count(*) OVER (ORDER BY ratio RANGE 0.5 PRECEDING), count(*) OVER (ORDER BY event_time::date RANGE interval '1 week' PRECEDING) FROM events
SELECT event_id, sum(event_id) OVER (w GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), sum(event_id) OVER (w GROUPS 1 PRECEDING EXCLUDE GROUP), sum(event_id) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) FROM events WINDOW w AS (ORDER BY store_id)
SELECT event_id, array_agg(store_id) OVER w, string_agg(channel, '/') FILTER (WHERE event_id <> 2) OVER w, corr(event_id, amount) OVER w > 0 FROM events WINDOW w AS (ORDER BY event_id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)
SELECT channel, sum(sum(amount)) OVER (ORDER BY channel), rank() OVER (ORDER BY count(*) DESC) FROM events GROUP BY 1
SELECT sum(count(*)) OVER () FROM events
SELECT event_id FROM events ORDER BY sum(1) OVER (PARTITION BY (SELECT e.name FROM stores e WHERE e.store_id = events.store_id)), 1
SELECT * FROM (SELECT event_id, channel, row_number() OVER (PARTITION BY channel ORDER BY event_time DESC) n FROM events) t WHERE n = 1 AND channel <> 'ios' AND event_id > 2
SELECT * FROM (SELECT event_id, rank() OVER (PARTITION BY channel ORDER BY store_id NULLS FIRST) n FROM events) t WHERE n <= 1
SELECT sum(id) OVER (), row_number() OVER () FROM vacant
SELECT sum(1 / amount) FILTER (WHERE amount <> 0) OVER () FROM events
SELECT rank() FROM events
SELECT abs(1) OVER ()
SELECT 1 FROM events WHERE rank() OVER () = 1
SELECT sum(rank() OVER ()) FROM events
SELECT rank() OVER (ORDER BY rank() OVER ()) FROM events
SELECT rank() OVER () FROM events GROUP BY 1
SELECT rank() OVER (ORDER BY amount) FROM events GROUP BY channel
SELECT rank() OVER w
SELECT rank() OVER (w ORDER BY 1) WINDOW w AS (ORDER BY 2)
SELECT sum(1) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING)
SELECT sum(1) OVER (ROWS -1 PRECEDING)
SELECT sum(1) OVER (ROWS NULL PRECEDING)
SELECT sum(1) OVER (RANGE 1 PRECEDING)
SELECT sum(1) OVER (ORDER BY channel RANGE 1 PRECEDING) FROM events
SELECT sum(1) OVER (ROWS store_id PRECEDING) FROM events
SELECT count(DISTINCT 1) OVER ()
SELECT ntile(0) OVER ()
SELECT nth_value(1, 0) OVER ()
SELECT DISTINCT ON (channel) channel FROM events
SELECT DISTINCT ON (channel) event_id, channel FROM events ORDER BY channel DESC, amount
SELECT DISTINCT ON (2, refunded) event_id, store_id FROM events ORDER BY refunded, 2, event_time DESC LIMIT 4
SELECT DISTINCT ON (store_id) event_id FROM events ORDER BY store_id, refunded DESC, event_id
SELECT DISTINCT ON (channel) event_id FROM events ORDER BY amount
SELECT * FROM (SELECT DISTINCT ON (channel) channel, generate_series(1, event_id % 3) n FROM events ORDER BY channel, event_id DESC) t
SELECT * FROM (SELECT DISTINCT ON (channel) channel, count(*) OVER (), unnest(ARRAY[1, 2]) + (SELECT 1) n FROM events ORDER BY channel, event_id) t
SELECT * FROM (SELECT DISTINCT ON (channel) channel, generate_series(1, count(*)) n FROM events GROUP BY channel, store_id ORDER BY channel, store_id) t
SELECT DISTINCT ON (channel) channel, generate_series(1, 3) n, unnest(ARRAY[4, 5, 6]) FROM events ORDER BY channel, n DESC
SELECT count(*) FROM (SELECT DISTINCT ON (channel) generate_series(1, 3) FROM events) t
SELECT count(*) FROM (SELECT DISTINCT ON (channel) generate_series(1, 3) FROM events ORDER BY channel LIMIT 5) t
SELECT event_id::text AS channel FROM events ORDER BY channel COLLATE "C" DESC, event_id
SELECT event_id, sum((SELECT 100 / (event_id % 2))) FILTER (WHERE event_id % 2 <> 0) OVER (ORDER BY event_id) FROM events
SELECT store_id FROM events ORDER BY 1 FETCH FIRST 3 ROWS WITH TIES
SELECT store_id FROM events ORDER BY 1 OFFSET 1 FETCH FIRST 0 ROWS WITH TIES
SELECT store_id FROM events ORDER BY 1 OFFSET 1 FETCH FIRST ROW WITH TIES
SELECT channel FROM events GROUP BY ROLLUP (channel)
SELECT channel, store_id, grouping(channel, store_id), sum(amount), count(*), count(DISTINCT refunded) FROM events GROUP BY CUBE (channel, store_id)
SELECT channel, store_id, refunded, count(*) FILTER (WHERE amount > 1) FROM events GROUP BY refunded, GROUPING SETS ((channel, store_id), ROLLUP (channel), ()) HAVING grouping(store_id) = 1
SELECT channel, count(*) FROM events GROUP BY DISTINCT ROLLUP (channel), ROLLUP (channel)
SELECT label, count(*), sum(id), string_agg(label, ',') FROM vacant GROUP BY GROUPING SETS (label, (), ())
SELECT upper(channel), grouping(upper(channel)), rank() OVER (PARTITION BY grouping(upper(channel)) ORDER BY sum(amount)), array_agg(event_id ORDER BY event_id) FROM events GROUP BY ROLLUP (1)
SELECT * FROM (SELECT channel, count(*) FROM events GROUP BY ROLLUP (1)) t WHERE channel IS NULL
SELECT upper(channel) AS period, upper(channel) AS day, count(*) FROM events GROUP BY ROLLUP (1, 2)
SELECT upper(channel) AS a, upper(channel) AS b, upper(channel) AS c, count(*) FROM events GROUP BY CUBE (c, upper(channel), b)
SELECT channel, channel, count(*) FROM events GROUP BY ROLLUP (2)
SELECT channel, channel, count(*) FROM events GROUP BY ROLLUP (1, 2)
SELECT upper(channel) AS a, upper(channel) AS b, grouping(upper(channel)) FROM events GROUP BY ROLLUP (b, a)
SELECT channel, channel, coalesce(channel, NULL), count(*) FROM events GROUP BY ROLLUP (1, 2)
SELECT 'all' AS region, coalesce(channel, 'all'), count(*) FROM events GROUP BY ROLLUP (1, channel)
SELECT 1 AS level, count(*) + 1, grouping(1), 1 FROM events GROUP BY ROLLUP (level) HAVING 1 IS NOT NULL
SELECT count(*) + (1 + 1), grouping(1 + 1) FROM events GROUP BY ROLLUP (1 + 1)
SELECT date '2024-01-01', channel, max(date '2024-02-01') - date '2024-01-01' FROM events GROUP BY ROLLUP (1, 2) HAVING max(date '2024-02-01') >= date '2024-01-01'
SELECT grouping(channel) FROM events GROUP BY channel
SELECT grouping(amount) FROM events GROUP BY channel
SELECT name FROM stores GROUP BY ROLLUP (store_id)
SELECT string_agg(channel, ', ' ORDER BY event_id DESC), string_agg(DISTINCT channel, '-'), array_agg(amount ORDER BY store_id NULLS FIRST, event_id), array_agg(DISTINCT store_id ORDER BY store_id DESC), count(*), sum(amount ORDER BY event_id) FROM events
SELECT channel, array_agg(event_id ORDER BY event_id) FILTER (WHERE amount > 1), bit_or(store_id), bit_and(event_id), bit_xor(store_id), max(amount) FROM events GROUP BY 1
SELECT string_agg(label, ','), array_agg(id), mode() WITHIN GROUP (ORDER BY id), percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM vacant
SELECT string_agg(name, NULL) FROM (SELECT name FROM stores ORDER BY name DESC) t
SELECT array_agg(DISTINCT channel ORDER BY amount) FROM events
SELECT string_agg(store_id, ',') FROM events
SELECT jsonb_agg(j ORDER BY n DESC), jsonb_object_agg(n, j) FROM (VALUES (1, '{"a": 1}'::jsonb), (2, NULL)) t (n, j)
SELECT mode() WITHIN GROUP (ORDER BY store_id), mode() WITHIN GROUP (ORDER BY store_id DESC), mode() WITHIN GROUP (ORDER BY channel), percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY amount DESC) FROM events
SELECT regr_count(amount, store_id), round(corr(amount, store_id)::numeric, 9), round(covar_pop(amount, ratio)::numeric, 6), round(covar_samp(amount, store_id)::numeric, 9), round(regr_slope(amount, store_id)::numeric, 9), round(regr_intercept(amount, store_id)::numeric, 9), round(regr_r2(amount, store_id)::numeric, 9) FROM events
SELECT store_id, regr_avgx(amount, event_id), regr_avgy(store_id, event_id), regr_sxx(amount, event_id), regr_syy(event_id, amount), regr_sxy(store_id, event_id), corr(store_id, event_id), regr_r2(store_id, event_id), covar_samp(event_id, event_id) FROM events GROUP BY 1
SELECT count(DISTINCT (store_id, channel)), count(DISTINCT (channel, refunded)), count((amount, NULL)), count(DISTINCT (amount * 0, ratio * 0 * (3 - event_id))) FROM events
SELECT count(DISTINCT (a, b)) FROM (VALUES ('a,b', 'c'), ('a', 'b,c'), ('NULL', 'c'), (NULL, 'c'), ('', 'c')) t(a, b)
SELECT name, count(e.*) FROM stores s LEFT JOIN events e USING (store_id) GROUP BY name
SELECT sum(amount) OVER (PARTITION BY (store_id, channel)) FROM events
SELECT rank(3) WITHIN GROUP (ORDER BY amount), dense_rank(2, 'x') WITHIN GROUP (ORDER BY store_id DESC, channel), percent_rank(NULL) WITHIN GROUP (ORDER BY channel), cume_dist(2) WITHIN GROUP (ORDER BY store_id NULLS FIRST) FILTER (WHERE event_id > 1) FROM events
SELECT rank(3) WITHIN GROUP (ORDER BY id), percent_rank(3) WITHIN GROUP (ORDER BY id), cume_dist(3) WITHIN GROUP (ORDER BY id) FROM vacant
SELECT percentile_cont(ARRAY[0, 0.37, 0.5]) WITHIN GROUP (ORDER BY event_time - '2024-01-01') FROM events
SELECT (SELECT count(*) FROM events e TABLESAMPLE bernoulli (100)), (SELECT count(*) FROM events TABLESAMPLE system (0))
SELECT * FROM events TABLESAMPLE bernoulli (101)
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT store_id FROM stores LEFT JOIN r ON n = store_id) TABLE r
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT store_id FROM stores WHERE store_id NOT IN (TABLE r)) TABLE r
SELECT event_id, count(*) OVER (ORDER BY store_id RANGE BETWEEN 1 PRECEDING AND 9223372036854775807 FOLLOWING), count(*) OVER (ORDER BY store_id DESC RANGE 9223372036854775807 PRECEDING) FROM events
SELECT a, b, c, corr(y, x)::real, covar_pop(y, x), covar_samp(y, x), regr_count(y, x), regr_avgx(y, x), regr_avgy(y, x), regr_sxx(y, x), regr_syy(y, x), regr_sxy(y, x), regr_slope(y, x), regr_intercept(y, x), regr_r2(y, x) FROM (SELECT a, b, c, CASE WHEN n = c THEN a ELSE 1 END AS x, CASE WHEN n = 1 THEN b ELSE 1 END AS y FROM unnest('{1,3,NaN,Infinity,-Infinity,NULL}'::float8[]) a, unnest('{1,3,NaN,Infinity,NULL}'::float8[]) b, generate_series(1, 2) c, generate_series(1, 2) n) t GROUP BY a, b, c
