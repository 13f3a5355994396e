CREATE TABLE typed (id int PRIMARY KEY, exact numeric, clock time, span interval, tags text[], counts bigint[], prices numeric(5,2)[], moments timestamptz[], ratios float8[], blobs bytea[], codes varchar(3)[], days date[])
INSERT INTO typed VALUES (1, 1.50, '12:30:00.000001', '1 day', '{a,"b,c","","NULL",NULL,"q\"\\"," é "}', '{1,2}', '{1.005}', '{"2024-01-01 00:00+02","0044-03-15 BC"}', '{0.1,NaN,-Infinity,-0,5e-324}', ARRAY['\x00ff'::bytea], '{abc}', '{2024-02-29}'), (2, 1e50, '24:00', '-1 year 2 days -00:00:00.000001', '{}', '{NULL}', NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO typed (id, exact, clock, span, tags) VALUES (3, -0.000000000000000000000000000000000000000001, '02:00', '24 hours', '{a}'), (4, NULL, NULL, NULL, NULL), (5, 0, '00:00', '178000000 years 2000000000 days 2562047788:00:54.775807', '{a}')
INSERT INTO typed (id, codes) VALUES (6, '{abcd}')
INSERT INTO typed (id, counts) VALUES (6, '{a}')
CREATE VIEW typed_summary AS SELECT tags, count(*), min(clock), max(exact) FROM typed GROUP BY 1
SELECT * FROM typed ORDER BY id
SELECT span, count(*), sum(exact) FROM typed WHERE id <> 5 GROUP BY span HAVING count(*) = 1 ORDER BY span
SELECT count(*), max(clock), sum(span) FROM typed WHERE span = interval '24 hours' AND clock > '01:00'
SELECT tags, count(*) FROM typed GROUP BY 1 ORDER BY 1
SELECT id, tags[1], cardinality(counts), counts || 7 FROM typed WHERE 'a' = ANY (tags) OR counts @> '{2}' ORDER BY id
SELECT id FROM typed WHERE counts = '{1,2}' OR exact = 1.5 OR exact > 1e40 ORDER BY id
SELECT tag, count(*) FROM typed, unnest(tags) tag GROUP BY 1 ORDER BY 1
SELECT * FROM typed_summary ORDER BY 1
/* CALL sonmar.tier('typed') */
SELECT * FROM typed ORDER BY id
SELECT span, count(*), sum(exact) FROM typed WHERE id <> 5 GROUP BY span HAVING count(*) = 1 ORDER BY span
SELECT count(*), max(clock), sum(span) FROM typed WHERE span = interval '24 hours' AND clock > '01:00'
SELECT tags, count(*) FROM typed GROUP BY 1 ORDER BY 1
SELECT id, tags[1], cardinality(counts), counts || 7 FROM typed WHERE 'a' = ANY (tags) OR counts @> '{2}' ORDER BY id
SELECT id FROM typed WHERE counts = '{1,2}' OR exact = 1.5 OR exact > 1e40 ORDER BY id
SELECT tag, count(*) FROM typed, unnest(tags) tag GROUP BY 1 ORDER BY 1
SELECT * FROM typed_summary ORDER BY 1
UPDATE typed SET tags = tags || 'z'::text, span = span * 2, exact = exact / 3 WHERE id = 1 RETURNING tags, span, exact
INSERT INTO typed (id, counts) VALUES (2, '{2}') ON CONFLICT (id) DO UPDATE SET counts = typed.counts || excluded.counts
DELETE FROM typed WHERE span IS NULL
ALTER TABLE typed ADD flags boolean[], ADD wait interval
SELECT * FROM typed ORDER BY id
SELECT span, count(*), sum(exact) FROM typed WHERE id <> 5 GROUP BY span HAVING count(*) = 1 ORDER BY span
SELECT count(*), max(clock), sum(span) FROM typed WHERE span = interval '24 hours' AND clock > '01:00'
SELECT tags, count(*) FROM typed GROUP BY 1 ORDER BY 1
SELECT id, tags[1], cardinality(counts), counts || 7 FROM typed WHERE 'a' = ANY (tags) OR counts @> '{2}' ORDER BY id
SELECT id FROM typed WHERE counts = '{1,2}' OR exact = 1.5 OR exact > 1e40 ORDER BY id
SELECT tag, count(*) FROM typed, unnest(tags) tag GROUP BY 1 ORDER BY 1
SELECT * FROM typed_summary ORDER BY 1
CREATE TABLE typed_copy AS SELECT *, array_agg(id) OVER (ORDER BY id) AS ids FROM typed
/* CALL sonmar.tier('typed'); CALL sonmar.tier('typed_copy'); CALL sonmar.compact('typed') */
UPDATE typed_copy SET wait = span WHERE 2 = ANY (ids)
SELECT * FROM typed_copy ORDER BY id
SELECT * FROM typed ORDER BY id
SELECT span, count(*), sum(exact) FROM typed WHERE id <> 5 GROUP BY span HAVING count(*) = 1 ORDER BY span
SELECT count(*), max(clock), sum(span) FROM typed WHERE span = interval '24 hours' AND clock > '01:00'
SELECT tags, count(*) FROM typed GROUP BY 1 ORDER BY 1
SELECT id, tags[1], cardinality(counts), counts || 7 FROM typed WHERE 'a' = ANY (tags) OR counts @> '{2}' ORDER BY id
SELECT id FROM typed WHERE counts = '{1,2}' OR exact = 1.5 OR exact > 1e40 ORDER BY id
SELECT tag, count(*) FROM typed, unnest(tags) tag GROUP BY 1 ORDER BY 1
SELECT * FROM typed_summary ORDER BY 1
SELECT column_name, data_type, udt_name, numeric_precision, datetime_precision, character_maximum_length FROM information_schema.columns WHERE table_name = 'typed' ORDER BY ordinal_position
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attnum > 0 ORDER BY attnum
DROP TABLE typed, typed_copy CASCADE
