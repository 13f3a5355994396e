CREATE TABLE changes (id int, n int, op text)
INSERT INTO changes VALUES (1, 5, 'add'), (2, 0, 'remove'), (3, 1, 'skip'), (4, 40, 'add'), (5, 50, 'skip'), (NULL, 0, 'skip')
CREATE TABLE keyed (id bigint PRIMARY KEY, n int, note varchar(4) DEFAULT 'new')
INSERT INTO keyed VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')
MERGE INTO keyed t USING changes c ON t.id = c.id WHEN MATCHED AND op = 'remove' THEN DELETE WHEN MATCHED AND op = 'skip' THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = t.n + 100 / c.n WHEN NOT MATCHED AND op = 'add' THEN INSERT (id, n) VALUES (id, n)
SELECT * FROM keyed ORDER BY id
WITH s AS (SELECT * FROM changes WHERE id > 2) MERGE INTO keyed AS t USING s ON s.id = t.id WHEN MATCHED THEN UPDATE SET id = s.id, (n, note) = (s.n, DEFAULT) WHEN NOT MATCHED THEN INSERT VALUES (s.id, (SELECT max(n) FROM keyed), s.op)
MERGE INTO keyed USING (VALUES (1), (1)) v (id) ON keyed.id = v.id WHEN MATCHED THEN UPDATE SET n = 0
MERGE INTO keyed USING (VALUES (1, true), (1, false)) v (id, x) ON keyed.id = v.id WHEN MATCHED AND x THEN UPDATE SET n = n + 1
MERGE INTO keyed USING (VALUES (6), (6)) v (id) ON keyed.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id)
MERGE INTO keyed USING (VALUES (1)) v (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id, 0)
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN NOT MATCHED THEN INSERT VALUES (c.id)
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN MATCHED THEN UPDATE SET note = 'too long'
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN MATCHED THEN UPDATE SET n = n
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN NOT MATCHED THEN INSERT VALUES (keyed.id)
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN MATCHED AND sum(c.n) > 0 THEN DELETE
MERGE INTO keyed USING changes c ON keyed.id = c.id WHEN MATCHED THEN DO NOTHING
MERGE INTO keyed USING keyed ON true WHEN MATCHED THEN DELETE
MERGE INTO keyed t USING changes c JOIN (SELECT 3 AS k) o ON c.id = k ON t.id = c.id AND EXISTS (SELECT FROM changes x WHERE x.id = t.id AND x.n = c.n) WHEN MATCHED AND t.n IN (SELECT n FROM changes) THEN UPDATE SET n = (SELECT count(*) FROM changes x WHERE x.id < t.id)
MERGE INTO keyed t USING (SELECT id + 10 AS id, n FROM keyed WHERE id < 5) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (id, n + floor(random()))
MERGE INTO keyed t USING (SELECT 'skip' AS note) s ON t.note = s.note WHEN MATCHED THEN UPDATE SET n = -n
SELECT * FROM keyed ORDER BY id, n
BEGIN
INSERT INTO keyed VALUES (20, 1), (21, 1)
DELETE FROM keyed WHERE id = 3
PREPARE upsert_keyed (int) AS MERGE INTO keyed t USING generate_series(3, 21, 17) g ON t.id = g WHEN MATCHED THEN UPDATE SET n = n + $1 WHEN NOT MATCHED THEN INSERT VALUES (g, $1)
EXECUTE upsert_keyed (7)
EXECUTE upsert_keyed (1)
MERGE INTO keyed t USING (VALUES (21), (4)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE
UPDATE keyed SET n = n * 2 WHERE id = 3
SELECT * FROM keyed ORDER BY id, n
COMMIT
SELECT * FROM keyed ORDER BY id, n
DROP TABLE keyed
CREATE TABLE plain (id bigint NOT NULL, n int, note varchar(4) DEFAULT 'new')
INSERT INTO plain VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')
MERGE INTO plain t USING changes c ON t.id = c.id WHEN MATCHED AND op = 'remove' THEN DELETE WHEN MATCHED AND op = 'skip' THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = t.n + 100 / c.n WHEN NOT MATCHED AND op = 'add' THEN INSERT (id, n) VALUES (id, n)
SELECT * FROM plain ORDER BY id
WITH s AS (SELECT * FROM changes WHERE id > 2) MERGE INTO plain AS t USING s ON s.id = t.id WHEN MATCHED THEN UPDATE SET id = s.id, (n, note) = (s.n, DEFAULT) WHEN NOT MATCHED THEN INSERT VALUES (s.id, (SELECT max(n) FROM plain), s.op)
MERGE INTO plain USING (VALUES (1), (1)) v (id) ON plain.id = v.id WHEN MATCHED THEN UPDATE SET n = 0
MERGE INTO plain USING (VALUES (1, true), (1, false)) v (id, x) ON plain.id = v.id WHEN MATCHED AND x THEN UPDATE SET n = n + 1
MERGE INTO plain USING (VALUES (6), (6)) v (id) ON plain.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id)
MERGE INTO plain USING (VALUES (1)) v (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id, 0)
MERGE INTO plain USING changes c ON plain.id = c.id WHEN NOT MATCHED THEN INSERT VALUES (c.id)
MERGE INTO plain USING changes c ON plain.id = c.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
MERGE INTO plain USING changes c ON plain.id = c.id WHEN MATCHED THEN UPDATE SET note = 'too long'
MERGE INTO plain USING changes c ON plain.id = c.id WHEN MATCHED THEN UPDATE SET n = n
MERGE INTO plain USING changes c ON plain.id = c.id WHEN NOT MATCHED THEN INSERT VALUES (plain.id)
MERGE INTO plain USING changes c ON plain.id = c.id WHEN MATCHED AND sum(c.n) > 0 THEN DELETE
MERGE INTO plain USING changes c ON plain.id = c.id WHEN MATCHED THEN DO NOTHING
MERGE INTO plain USING plain ON true WHEN MATCHED THEN DELETE
MERGE INTO plain t USING changes c JOIN (SELECT 3 AS k) o ON c.id = k ON t.id = c.id AND EXISTS (SELECT FROM changes x WHERE x.id = t.id AND x.n = c.n) WHEN MATCHED AND t.n IN (SELECT n FROM changes) THEN UPDATE SET n = (SELECT count(*) FROM changes x WHERE x.id < t.id)
MERGE INTO plain t USING (SELECT id + 10 AS id, n FROM plain WHERE id < 5) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (id, n + floor(random()))
MERGE INTO plain t USING (SELECT 'skip' AS note) s ON t.note = s.note WHEN MATCHED THEN UPDATE SET n = -n
SELECT * FROM plain ORDER BY id, n
BEGIN
INSERT INTO plain VALUES (20, 1), (21, 1)
DELETE FROM plain WHERE id = 3
PREPARE upsert_plain (int) AS MERGE INTO plain t USING generate_series(3, 21, 17) g ON t.id = g WHEN MATCHED THEN UPDATE SET n = n + $1 WHEN NOT MATCHED THEN INSERT VALUES (g, $1)
EXECUTE upsert_plain (7)
EXECUTE upsert_plain (1)
MERGE INTO plain t USING (VALUES (21), (4)) v (id) ON t.id = v.id WHEN MATCHED THEN DELETE
UPDATE plain SET n = n * 2 WHERE id = 3
SELECT * FROM plain ORDER BY id, n
COMMIT
SELECT * FROM plain ORDER BY id, n
DROP TABLE plain
DROP TABLE changes
