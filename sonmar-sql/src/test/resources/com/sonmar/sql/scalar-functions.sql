SELECT s, ascii(s), initcap(s), bit_length(s), translate(s, 'aé😀b', 'x😀'), s ^@ 'a', quote_nullable(s), quote_literal(s) FROM unnest(ARRAY['', 'ab cD-e1f', 'éa😀b''\', NULL]) s
SELECT chr(65), chr(128512), quote_literal(1.50), quote_nullable(true), num_nulls(1, NULL, 'a'), num_nonnulls(1, NULL, 'a'), to_hex(-1), to_hex(-1::bigint), to_hex(255)
SELECT chr(0)
SELECT chr(55296)
SELECT a, b, overlay('Txé😀xas' PLACING 'hom' FROM a FOR b), overlay('Txé😀xas' PLACING 'é' FROM a) FROM generate_series(1, 9, 2) a, generate_series(-3, 9, 3) b
SELECT overlay('abc' PLACING 'x' FROM 0)
SELECT s, d, string_to_array(s, d), string_to_array(s, d, 'b'), string_to_array(s, d, '') FROM unnest(ARRAY['', 'a,b,,c,', '😀b', NULL]) s, unnest(ARRAY['', ',', ',,', NULL]) d
SELECT parse_ident('Public."Ev""ents" . é1$')
SELECT parse_ident('a.')
SELECT parse_ident('a b')
SELECT n, encode(repeat('é', n)::bytea, 'base64'), encode(repeat('a', n)::bytea, 'base64') FROM unnest(ARRAY[0, 1, 55, 56, 57, 58, 114]) n
SELECT encode('\x00ff5c41'::bytea, 'escape'), encode('\x00ff'::bytea, 'HEX'), decode('00 FF', 'hex'), decode(E'YW\nI=', 'base64'), get_byte('\x00ff'::bytea, 1), convert_from(convert_to('é', 'UTF8'), 'utf-8')
SELECT sha256('abc'), sha384('abc'), sha512('')
SELECT decode('0', 'hex')
SELECT encode('a', 'rot13')
SELECT get_byte('a', 1)
SELECT convert_from('\xff', 'UTF8')
SELECT s, p, regexp_replace(s, p, '<\&|\1|\\|\x>'), regexp_replace(s, p, 'X', 'gi'), regexp_replace(s, p, 'X', 2), regexp_replace(s, p, 'X', 2, 2), regexp_replace(s, p, 'X', 2, 0, 'i') FROM unnest(ARRAY['', 'abcABCabbc', '😀b😀']) s, unnest(ARRAY['', 'b*', '(a)|(b)', 'a|ab', '^a', 'b+?', '.$']) p
SELECT s, p, regexp_match(s, p), regexp_match(s, p, 'i'), regexp_like(s, p), regexp_count(s, p), regexp_count(s, p, 3, 'i'), regexp_split_to_array(s, p), regexp_split_to_array(s, p, 'i'), substring(s FROM p) FROM unnest(ARRAY['', 'abcABCabbc', '😀b😀']) s, unnest(ARRAY['', 'b*', '(a)|(b)', 'a|ab', '^a', 'C', '.$']) p
SELECT s, p, regexp_substr(s, p), regexp_substr(s, p, 2, 2), regexp_substr(s, p, 1, 1, 'i', 1), regexp_substr(s, p, 1, 1, '', 2), regexp_instr(s, p), regexp_instr(s, p, 2, 2, 1, 'i') FROM unnest(ARRAY['', 'abcABCabbc', '😀b😀']) s, unnest(ARRAY['b*', '(a)(b)', 'C', '.$']) p
SELECT regexp_matches('a1 b2 c', '([a-z])(\d)?', 'g'), regexp_split_to_table('a, b,c', ',\s*')
SELECT * FROM regexp_matches(E'a\nb', '^.$', 'gn')
SELECT regexp_match('a', 'a', 'g')
SELECT regexp_like('a', 'a', 'z')
SELECT regexp_count('a', 'a', 0)
SELECT regexp_replace('a', '(', '')
SELECT s, p, s SIMILAR TO p, s NOT SIMILAR TO p ESCAPE '#' FROM unnest(ARRAY['abc', 'a.c', 'a%', '_', '']) s, unnest(ARRAY['a.c', '%(b|d)%', 'a_c', '[a-c]{3}', '[_%]', 'a#%', '(a|b)*c?']) p
SELECT s, p, s LIKE ANY (p::text[]), s NOT ILIKE ALL (p::text[]), s ~ ANY (p::text[]), s LIKE ALL (ARRAY['a%', '%c']) FROM unnest(ARRAY['abc', 'X', NULL]) s, unnest(ARRAY['{a%,x}', '{b,NULL}', '{}', NULL]) p
SELECT a, e, a || e, e || a, a || a, a || '{7}', array_append(a, e), array_prepend(e, a), array_cat(a, NULL), array_remove(a, e), array_replace(a, e, 9), array_position(a, e), array_positions(a, e), array_ndims(a), array_dims(a), array_to_string(a, ',', '*') FROM (VALUES (ARRAY[1, NULL, 2, 1]), ('{}'), (NULL)) t (a), unnest(ARRAY[1, 3, NULL]) e
SELECT a[2:3], a[:2], a[3:], a[0:9], a[3:1], a[NULL:1], ARRAY[1] || 2.5, width_bucket(3, a), width_bucket(0, a) FROM (SELECT ARRAY[1, 2, 3, 4]) t (a)
SELECT gcd(12, -18), lcm(4, -6), lcm(0, 0), gcd(10000000000, 15), min_scale(1.2300), round(cot(1)::numeric, 12), round((sinh(1) + cosh(2) + tanh(0.5))::numeric, 12)
SELECT lcm(2147483647, 2)
SELECT i, justify_hours(i), justify_days(i), justify_interval(i), isfinite(i) FROM unnest('{27 hours,35 days,1 mon -1 hour,-1 mon 45 days 50 hours,2 days -50 hours,-1 day 1 hour}'::interval[]) i
SELECT to_char(i, 'YYYY-MM-DD HH24:MI:SS.MS FMHH24 HH12') FROM unnest('{27:03:04.5,1 year 2 mons 3 days 4 hours,0}'::interval[]) i
SELECT n, t, to_char(n, t), to_char(n::float8, t), to_char(n::bigint, t) FROM unnest(ARRAY[0, 0.1, -0.1, -0.004, 12, -485.505, 1234.5, 1234567.891]) n, unnest(ARRAY['999', '0999', '990.99', '999.99', 'FM999.99', 'FM990.00', 'FM999.009', '9,999', 'FM$999,999,990.00', '999G999D99', 'S999', '999S', '999.9S', 'MI999', '999MI', 'FM999MI', 'PL999', 'SG999', '999PR', 'FM999PR', 'L999', '990.0%', '00', 'FM00', '.99', '"total:" 9999', '']) t
SELECT j, j || '{"a": 0, "z": 1}', j || '[1]', j - 'a', j - ARRAY['a', 'b'], j ?| ARRAY['a', 'x'], j ?& ARRAY['a', 'b'], jsonb_strip_nulls(j), jsonb_pretty(j), j['b']['c'], j[0] FROM unnest(ARRAY['{"a": 1, "b": {"c": null, "d": [null, {}]}}', '["a", 1, []]', '{}']::jsonb[]) j
SELECT p, j #- p::text[], jsonb_set(j, p::text[], '9'), jsonb_set(j, p::text[], '9', false) FROM (SELECT '{"a": [1, {"b": 2}], "c": 3}'::jsonb) t (j), unnest(ARRAY['{}', '{c}', '{x}', '{x,y}', '{c,d}', '{a,0}', '{a,-1,b}', '{a,5}', '{a,-5}']) p
SELECT jsonb_insert('[1, 2]', '{1}', '9'), jsonb_insert('[1, 2]', '{-1}', '9', true), jsonb_insert('{}', '{a}', '9'), '[1, 2]'::jsonb - -1, jsonb_array_length('[1, [2]]'), jsonb_extract_path('{"a": {"b": "x"}}', 'a', 'b'), jsonb_extract_path_text('{"a": {"b": "x"}}', 'a', 'b')
SELECT jsonb_insert('{"a": 1}', '{a}', '9')
SELECT jsonb_set('1', '{a}', '9')
SELECT jsonb_set('[1]', '{a}', '9')
SELECT jsonb_array_length('{}')
SELECT jsonb_build_object('b', 1.50, 'a', ARRAY[true, NULL], 3, timestamptz '2024-01-02 03:04:05.6Z'), json_build_object('b', 1e20::float8, 'a', ARRAY['x"'], true, timestamp '2024-01-02 03:04'), json_build_object(), jsonb_build_array(), json_build_array(NULL, 'NaN'::float8, date '2024-01-02', interval '1 day', '{"a":1}'::json), to_jsonb('a'::text), to_json(NULL::integer), array_to_json(ARRAY[1, 2])
SELECT jsonb_build_object('a')
SELECT j, j -> 'a', j ->> 'a', j -> 1, j ->> -1, j #> '{b,0}', j #>> '{b,1}', json_extract_path_text(j, 'b'), json_typeof(j), j::jsonb, j::jsonb::json FROM unnest(ARRAY[' {"b": [ {"x" :1e2}, "\u00e9" ], "a":1, "a" : 2.0}', '[null,"x" ,true]', '1']::json[]) j
SELECT * FROM json_each('{"b": [1 ], "a": "x"}'), json_each_text('{"c": "y", "d": null}') t
SELECT json_array_elements(j), json_array_elements_text(j), json_array_length(j), json_object_keys('{"b": 1, "a": 2}') FROM (SELECT '[1, "a", {"b" : null}]'::json) t (j)
SELECT json_array_elements('{}')
SELECT '{'::json
SELECT '1'::json = '1'::json
SELECT row_to_json(s), to_jsonb(s), to_json(s) FROM stores s
SELECT json_agg(s ORDER BY store_id), jsonb_agg(s ORDER BY store_id), json_agg(opened ORDER BY store_id), json_object_agg(store_id, opened ORDER BY store_id), jsonb_object_agg(store_id, opened), json_agg(1) FILTER (WHERE false) FROM stores s
SELECT 7::oid, (-1)::oid, '4294967295'::oid::integer, 7::oid = 7, 7::oid IN ('7', 8), 7::oid::bigint, pg_typeof(1.5)::text, pg_typeof(count(*))::text FROM stores
SELECT 4294967296::oid
SELECT format_type(1700, 786438), format_type(1043, 14), format_type(1015, 14), format_type(1184, -1), format_type(23, NULL), format_type(0, NULL), format_type(99999, NULL)
SELECT pg_size_pretty(n) FROM unnest(ARRAY[0, 10239, 10240, -20000, 10485247, 10485248, 123456789012345678]) n
SELECT json_agg(s.* ORDER BY n) FILTER (WHERE store_id IS NOT NULL) FROM generate_series(0, 2) n LEFT JOIN stores s ON store_id = n
SELECT s, p, s ~* p, regexp_replace(s, p, '<\1>', 'gn') FROM unnest(ARRAY['É', 'é-B', E'ab b\nAb^', 'a{,1}']) s, unnest(ARRAY['é', '[^a-]+', '(?c)b', '\mb\M', '[\u0080-\u00ff]', '\x41', '[[:upper:]]', '[]^]', '[^^]', 'a{,1}', '\y(b|a)+$', '\é']) p
WITH atoms AS (SELECT a || q AS atom FROM unnest(ARRAY['a', '.', '(a|ab)', '(b*)', '(.+?)', '(?:😀|(a))', '(^a|b$)']) a, unnest(ARRAY['', '*', '+', '?', '*?', '{0,2}', '{2}']) q) SELECT x.atom || y.atom || z, s, regexp_match(s, x.atom || y.atom || z), regexp_replace(s, x.atom || y.atom || z, '<\&>', 'g') FROM atoms x, atoms y, generate_series(0, 1) n, repeat('(.*)', n) z, unnest(ARRAY['aabab', 'b😀a😀bba']) s
SELECT u, date_trunc(u, interval '17 months -3 days 04:05:06.789123') FROM unnest('{year,quarter,month,day,hour,minute,second,milliseconds}'::text[]) u
SELECT to_timestamp('2024-01-01T03:00:00-02:30', 'YYYY-MM-DD"T"HH24:MI:SSTZH:TZM'), to_timestamp('2024-01-01 03 +0530', 'YYYY-MM-DD HH24 TZHTZM'), to_char(timestamptz '2024-01-01', 'TZH:TZM')
SELECT '2024-01-01 00:00:00.5'::timestamp(0), '1999-01-01 00:00:00.5'::timestamp(0) with time zone, CAST('2024-01-01 00:00:00.1236' AS timestamptz(3)), current_timestamp(0) IS NULL, make_interval(days => 3, years => 1), make_interval(1, secs => 0.5)
WITH d (x) AS (VALUES (date '2024-01-01'), ('2024-01-02'), ('2024-01-03'), (NULL)) SELECT *, (a.x, b.x) OVERLAPS (c.x, d.x), (a.x::timestamptz, interval '1 day') OVERLAPS (c.x, d.x) FROM d a, d b, d c, d
SELECT 1 / coalesce(store_id, 0) FROM generate_series(1, 2) n LEFT JOIN stores ON store_id = n
SELECT sum(1 / coalesce(store_id, 0)) FROM generate_series(0, 2) n LEFT JOIN stores ON store_id = n WHERE store_id IS NOT NULL
SELECT 1 / coalesce(store_id, 0) FROM generate_series(0, 2) n LEFT JOIN stores ON store_id = n
SELECT s, p, regexp_match(s, p), regexp_count(s, p, 1, 'in') FROM unnest(ARRAY[E'a_1 \013-é\nB]\\', '']) s, unnest(ARRAY['\m.', '.\M', '\Y.', '\s+', '[^\w\s]+', '[\d-]+', '[[:punct:][:digit:]]+', '\A.|.\Z', '^.|.$', '[]\\]+', '\W\D\S', 'a{0}_', '()|a']) p
SELECT repeat('a', 5000) ~ '^(a+)+b', count(*) FILTER (WHERE md5(n::text) ~ '[0-7].{12}[a-f]$') FROM generate_series(1, 3000) n
SELECT 'a' ~ '[b-a]'
SELECT 'a' ~ 'a**'
SELECT 'a' ~ '[a'
SELECT j -> 'a"', j ->> 'é', j #>> '{b,-1}', j::json -> 'b' -> 0 FROM (SELECT '{"a\"": "]}\\", "é": "x\ny", "b": [[], {"c": "[,"}]}'::jsonb) t (j)
SELECT gcd(a, b), lcm(a, b), lcm(3, b) FROM unnest(ARRAY[0, 0.00, 10.5, -4.20, 7]) a, unnest(ARRAY[0.0, -6, 0.035]) b
SELECT a, r, i, n FROM (VALUES (ARRAY[5, 6, 7]), ('{}')) t(a), unnest(ARRAY[true, false, NULL]) r, generate_subscripts(a, 1, r) WITH ORDINALITY g(i, n)
SELECT format_type(t, m) FROM unnest(ARRAY[16, 23, 25, 1043, 1082, 1184, 1231, 1700]) t, unnest(ARRAY[-1, 0, 4, 12, 657411]) m
SELECT numeric('2', 1) '1.25', - - -9223372036854775808, - -9223372036854775808, jsonb('[1]'), bool(1), name('a'), ARRAY[name 'a', 'b']
SELECT j, j @? '$.a', j @@ '$.a', jsonb_path_query_array(j, '$.a', '{}', true), j @? 'strict $.a', j @@ 'strict $.a', jsonb_path_query_array(j, 'strict $.a', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$.*[*].size()', j @@ '$.*[*].size()', jsonb_path_query_array(j, '$.*[*].size()', '{}', true), j @? 'strict $.*[*].size()', j @@ 'strict $.*[*].size()', jsonb_path_query_array(j, 'strict $.*[*].size()', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$[*].a[1 to last - 1]', j @@ '$[*].a[1 to last - 1]', jsonb_path_query_array(j, '$[*].a[1 to last - 1]', '{}', true), j @? 'strict $[*].a[1 to last - 1]', j @@ 'strict $[*].a[1 to last - 1]', jsonb_path_query_array(j, 'strict $[*].a[1 to last - 1]', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$[last].type()', j @@ '$[last].type()', jsonb_path_query_array(j, '$[last].type()', '{}', true), j @? 'strict $[last].type()', j @@ 'strict $[last].type()', jsonb_path_query_array(j, 'strict $[last].type()', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$.a ? (@ >= 2 && !(@ == 3) || @ == null)', j @@ '$.a ? (@ >= 2 && !(@ == 3) || @ == null)', jsonb_path_query_array(j, '$.a ? (@ >= 2 && !(@ == 3) || @ == null)', '{}', true), j @? 'strict $.a ? (@ >= 2 && !(@ == 3) || @ == null)', j @@ 'strict $.a ? (@ >= 2 && !(@ == 3) || @ == null)', jsonb_path_query_array(j, 'strict $.a ? (@ >= 2 && !(@ == 3) || @ == null)', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$.a[*] > -1.5', j @@ '$.a[*] > -1.5', jsonb_path_query_array(j, '$.a[*] > -1.5', '{}', true), j @? 'strict $.a[*] > -1.5', j @@ 'strict $.a[*] > -1.5', jsonb_path_query_array(j, 'strict $.a[*] > -1.5', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$ ? (exists(@.b)).b."c d" starts with "x"', j @@ '$ ? (exists(@.b)).b."c d" starts with "x"', jsonb_path_query_array(j, '$ ? (exists(@.b)).b."c d" starts with "x"', '{}', true), j @? 'strict $ ? (exists(@.b)).b."c d" starts with "x"', j @@ 'strict $ ? (exists(@.b)).b."c d" starts with "x"', jsonb_path_query_array(j, 'strict $ ? (exists(@.b)).b."c d" starts with "x"', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT j, j @? '$[*] ? ((@.a != "x") is unknown || @.b > false)', j @@ '$[*] ? ((@.a != "x") is unknown || @.b > false)', jsonb_path_query_array(j, '$[*] ? ((@.a != "x") is unknown || @.b > false)', '{}', true), j @? 'strict $[*] ? ((@.a != "x") is unknown || @.b > false)', j @@ 'strict $[*] ? ((@.a != "x") is unknown || @.b > false)', jsonb_path_query_array(j, 'strict $[*] ? ((@.a != "x") is unknown || @.b > false)', '{}', true) FROM unnest(ARRAY['{"a": [1, 2.50, [3], null], "b": {"c d": "xy"}}', '[{"a": 2}, {"b": true}, [{"a": 5}], "x"]', '[]', '{"a": 2}', 'null', NULL]::jsonb[]) j
SELECT v, jsonb_path_query_first(v, '$.id'), jsonb_path_exists(v, '$.x'), jsonb_path_match(v, '$.id < 3') FROM jsonb_path_query('[{"id": 1}, {"id": 2}, {"id": 3, "x": null}]', '$[*] ? (@.id > $min)', '{"min": 1}') v
SELECT jsonb_path_query('{"a": 1}', 'strict $.b')
SELECT jsonb_path_query_first('[1]', 'strict $[1]')
SELECT jsonb_path_match('1', '$')
SELECT jsonb '1' @? '$x'
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": {"c": 2}, "d": "2024-01-02", "n": 1.256}, {"a": "2", "b": null}, {"b": "x"}]') r(a integer, b jsonb, d date, n numeric(5, 2))
SELECT r.* FROM unnest(ARRAY['{"a": [1,2], "b": {"c":2}}', NULL]::json[]) j, json_to_record(j) AS r(a text, b json)
SELECT * FROM jsonb_to_record('{"a": true}') AS (a boolean), json_to_recordset('[{"b": 1.5}]') s(b real)
SELECT * FROM jsonb_to_recordset('[1]') r(a integer)
SELECT '-1'::oid, '-2147483648'::oid, extract(j FROM opened), extract(jd FROM opened) FROM stores
SELECT '-2147483649'::oid
SELECT extract(timezone_h FROM event_time), extract(timezone_m FROM event_time) FROM events
SELECT row_to_json(s), to_jsonb(s.*), to_json(t) FROM stores s (a), (TABLE holidays) t (b) WHERE a > 1
SELECT a @> ARRAY[b], a <@ ARRAY[b, '2'], a && ARRAY[b], array_position(a, b), array_positions(a, b), array_remove(a, b), array_replace(a, b, '0'), width_bucket(b, a) FROM (SELECT ARRAY['2'::jsonb, '10.0'] a, '10'::jsonb b) t
SELECT n, n IN (16777216::real, 1::real), n::numeric NOT IN (16777216::real, 1), n::real IN (16777217, 1) FROM generate_series(16777216, 16777217) n
SELECT floor(extract(epoch FROM t) / 3600) * 3600, extract(epoch FROM t) FROM (VALUES ('56971-01-01 00:30+00'::timestamptz), ('2024-01-01 00:30+00')) v(t)
