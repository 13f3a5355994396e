SELECT 1, -1, 2147483647, 2147483648, -2147483648, -2147483649, 9223372036854775808, 1.50, .5, 5., 1e3, 1.5e-3
SELECT 'a', 'it''s', E'a\tb\x41\101\u00e9\U0001F600\uD83D\uDE00\'\q', $$a'b$$, $x$a$$b$x$, NULL, true, false, E'\xc3\xa9'
SELECT 1 /* a /* nested */ comment */ + 2 -- rest
SELECT 1 "Mixed Case", 2 AS select, 3 name, 4 AS "a""b", 5 AS time, 6 value, 7 AS Ünïcode, 8 left
SELECT 1 AS a234567890123456789012345678901234567890123456789012345678901234567890
SELECT 2 + 3 * 4, (2 + 3) * 4, 2 ^ 3 ^ 2, -2 ^ 2, - - 2, 7 / 2, 7 % 3, 1 - -1, 1-1, 2*-3, 1<-2, 1 != 2, +4
SELECT 1 / 2::double precision, 'a' || 1 + 2, 1 = 1 IS NULL, NOT 1 = 2, true OR false AND false, NOT true IS NULL
SELECT -2147483648::bigint, -(2147483648)::bigint
SELECT 1::int2, 1::int, 1::int8, 1::real, 1::float, 1::float(10), 1::numeric(5,2), 'abc'::varchar(2), 't'::boolean, 1::text
SELECT CAST('2024-01-01' AS timestamp with time zone), '2024-01-01'::timestamp(6) without time zone, '1 day'::interval, '10:00'::time
SELECT date '2024-02-29', timestamp '2024-01-01 10:00', timestamptz '2024-01-01 10:00+02', timestamp with time zone '2024-01-01', double precision '1.5', numeric(4,1) '1.25', pg_catalog.int4 '3'
SELECT interval '90 minutes', interval '2' day, interval '-3' hour, 2 * interval '1 hour'
SELECT event_id::text, (event_id + 1)::text, lower(channel)::varchar, CAST(amount AS integer), date(event_time) FROM events
SELECT CASE WHEN amount > 5 THEN 'high' WHEN amount > 0 THEN 'low' END, CASE store_id WHEN 1 THEN amount ELSE 0 END, CASE WHEN refunded THEN 0 ELSE store_id END FROM events
SELECT CASE WHEN amount <> 0 THEN 1 / amount END, CASE WHEN refunded THEN amount END, CASE WHEN refunded THEN 1 ELSE 2.5 END FROM events
SELECT coalesce(channel, 'none'), coalesce(amount, 0), nullif(store_id, 1), greatest(store_id, 2, NULL), least(amount, 3) FROM events
SELECT amount BETWEEN 0 AND 10.5, amount NOT BETWEEN 0 AND 3, store_id BETWEEN SYMMETRIC 2 AND 1, store_id BETWEEN 1 AND 1 + 1 AND refunded FROM events
SELECT store_id IN (1, 2), store_id NOT IN (1, NULL), channel IN ('web'), amount IN (3, 10.5), store_id IN (event_id, 9), ratio IN (0.1, 0.5), ratio = 0.1 FROM events
SELECT channel LIKE 'w%', channel NOT LIKE '_o_', channel ILIKE 's%', channel NOT ILIKE 'WEB', 'a%' LIKE 'a!%' ESCAPE '!', channel ~ '^w', channel OPERATOR(pg_catalog.~) 'b$' FROM events
SELECT refunded IS TRUE, refunded IS NOT TRUE, refunded IS FALSE, refunded IS NOT FALSE, refunded IS UNKNOWN, refunded IS NOT UNKNOWN, channel ISNULL, channel NOTNULL FROM events
SELECT store_id IS DISTINCT FROM 1, channel IS NOT DISTINCT FROM NULL, NULL IS NULL, 'a' IS NULL, (store_id, channel) IS NULL, (store_id, channel) IS NOT NULL FROM events
SELECT event_time AT TIME ZONE 'America/New_York', event_time AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo', (event_time AT TIME ZONE 'America/New_York')::date FROM events
SELECT extract(epoch FROM event_time), EXTRACT(DOW FROM event_time), extract('hour' FROM event_time), floor(extract(epoch from event_time)/300)*300 AS "time" FROM events
SELECT store_id = ANY (ARRAY[1, 9]), channel = ANY ('{web,ios}'), store_id <> ALL (ARRAY[1, NULL]), store_id > SOME ('{1,5}'::int[]) FROM events
SELECT ARRAY[1, 2.5], ARRAY['a', 'b'], ARRAY[]::int[], ARRAY['2024-01-01']::date[], (ARRAY[4, 5])[2], ARRAY[1, NULL]
SELECT (order_id, line) IN ((7, 1), (9, 1)), (order_id, status) = (9, 'x'), (order_id, status) <> (7, 'new'), (order_id, line) > (7, 1), ROW(status, line) <= ROW('new', 1) FROM orders
SELECT substring('sonmar' FROM 2 FOR 3), substring('sonmar' FOR 2), substring('sonmar', 4), position('m' IN 'sonmar'), trim('  a '), trim(LEADING 'x' FROM 'xax'), trim(TRAILING FROM ' a '), trim(BOTH 'x' FROM 'xax'), left('abc', 2), pg_catalog.upper('a')
SELECT 'a' < 'B' COLLATE "C"
SELECT 1 / 0
SELECT 'x'::integer
SELECT 2147483647 + 1
SELECT 1 + 'a'::text
SELECT true::date
SELECT CASE WHEN 1 THEN 2 END
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT coalesce(1, true)
SELECT 1 AND true
SELECT 1 IN (1, 'a'::text)
SELECT (1, 2) = (1, 2, 3)
SELECT ARRAY[]
SELECT (1)[1]
SELECT no_such_function(1)
SELECT 1::no_such_type
SELECT 1::numeric(0)
SELECT 'a'::varchar(0)
SELECT lower(DISTINCT 'a')
SELECT event_id FROM events WHERE event_time > 'yesteryear'
SELECT 1 < 2 < 3
SELECT 1 +
SELECT (1
SELECT 1 1
SELECT 1x
SELECT "" FROM events
SELECT E'\xff'
SELECT E'\u12'
SELECT DEFAULT
SELECT 1 FROM
SELECT * FROM events WHERE
SELECT select FROM events
SELECT 1 day
SELEC 1
SELECT -(2147483648), - - 2, 1 AND, ratio IN (0.1, amount), ratio IN (0.1, 7, amount) FROM events * ORDER BY - - 4, 5
SELECT store_id IN (1, 2)::text, amount IS NULL::integer, name(true), to_char(event_time, 'FM99 FMDD') FROM events
