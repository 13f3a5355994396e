CREATE TABLE stock (id bigint PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'new', n int, price numeric(8,2), tags jsonb)
CREATE TABLE moves (id int, n int, at date)
INSERT INTO stock VALUES (3, 'c', 30, 1.005, '{"a": 1.0}'), (1, 'a', 10, NULL, NULL), (2, 'b', 20, 2, '[]') RETURNING *
INSERT INTO stock AS s (id) VALUES (4) RETURNING s.*, name || '!' AS label, 'text', NULL, id + 1, n IS NULL, current_user
INSERT INTO stock (id, n) SELECT g, g FROM generate_series(5, 7) g RETURNING id, upper(name)
INSERT INTO stock (id) SELECT 8 WHERE false RETURNING id
INSERT INTO stock (id, n) VALUES (9, 9), (1, 5), (10, 1), (2, 0) ON CONFLICT (id) DO UPDATE SET n = stock.n + excluded.n WHERE excluded.n > 0 RETURNING id, name, n
INSERT INTO stock (id) VALUES (1), (11), (11) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO stock VALUES (11, 'k', 1, 1, '1') ON CONFLICT (id) DO UPDATE SET name = excluded.name, n = excluded.n, price = excluded.price, tags = excluded.tags RETURNING *
INSERT INTO stock (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 0 RETURNING excluded.n
INSERT INTO stock (id, n) VALUES (12, 0) RETURNING 1 / n
INSERT INTO stock (id, name) VALUES (12, NULL) RETURNING id
INSERT INTO stock (id) VALUES (12) RETURNING count(*)
INSERT INTO stock (id) VALUES (12) RETURNING row_number() OVER ()
INSERT INTO stock (id) VALUES (12) RETURNING generate_series(1, 2)
INSERT INTO stock (id) VALUES (12) RETURNING missing
INSERT INTO moves VALUES (1, 1, '2024-01-01'), (2, 2, NULL), (3, 3, '2024-01-03'), (50, 4, NULL) RETURNING at, n, random() < 1, now() > '2020-01-01', gen_random_uuid() IS NULL
UPDATE stock SET n = n + 1, price = price * 3 WHERE id = 3 RETURNING id, n, price, tags = '{"a": 1}', row_to_json(stock)
UPDATE stock SET n = n + 1 WHERE id = 99 RETURNING *
UPDATE stock s SET n = s.n + m.n FROM moves m WHERE m.id = s.id AND m.n = 1 RETURNING *
UPDATE stock SET n = (SELECT max(n) FROM moves) WHERE id IN (SELECT id FROM moves WHERE n = 2) RETURNING n
UPDATE stock SET n = 0 WHERE id = 1 RETURNING 1 / n
DELETE FROM stock WHERE id = 11 RETURNING *
DELETE FROM stock USING moves WHERE moves.id = stock.id AND moves.n = 2 RETURNING moves.n, stock.name
DELETE FROM stock WHERE id BETWEEN 5 AND 7 RETURNING 1
UPDATE moves SET n = n * 10 WHERE id = 1 RETURNING *
UPDATE moves SET n = s.n FROM stock s WHERE s.id = moves.id AND s.name = 'c' RETURNING s.name, moves.*
DELETE FROM moves WHERE id = 50 RETURNING n, at, id
BEGIN
INSERT INTO stock (id) VALUES (20) RETURNING name
UPDATE stock SET n = 7 WHERE id = 20 RETURNING id, n
SAVEPOINT a
DELETE FROM stock WHERE id = 20 RETURNING n
ROLLBACK TO a
INSERT INTO moves VALUES (20, 20) RETURNING *
DELETE FROM moves WHERE id = 20 RETURNING *
COMMIT
PREPARE restock (bigint, int) AS UPDATE stock SET n = $2 WHERE id = $1 RETURNING n + $2 AS total
EXECUTE restock (20, 4)
UPDATE stock SET n = 5 WHERE id = 4; UPDATE stock SET n = n + 1 WHERE id = 4 RETURNING n
UPDATE stock SET n = n + 1 WHERE id = 4 RETURNING n; SELECT 1 / 0
CREATE USER stocker
GRANT INSERT, UPDATE, DELETE ON stock TO stocker
stocker> INSERT INTO stock (id) VALUES (30) RETURNING 1
stocker> INSERT INTO stock (id) VALUES (31) RETURNING id
GRANT SELECT (id) ON stock TO stocker
stocker> INSERT INTO stock (id) VALUES (32) RETURNING id
stocker> INSERT INTO stock (id) VALUES (33) RETURNING name
stocker> INSERT INTO stock (id) VALUES (33) RETURNING row_to_json(stock)
stocker> DELETE FROM stock RETURNING price
GRANT SELECT ON stock TO stocker
GRANT SELECT (id) ON moves TO stocker
stocker> DELETE FROM stock USING moves WHERE moves.id = stock.id RETURNING moves.n
stocker> MERGE INTO stock USING moves ON moves.id = stock.id WHEN MATCHED THEN UPDATE SET n = moves.n
stocker> MERGE INTO moves USING stock ON moves.id = stock.id WHEN MATCHED THEN DELETE
ALTER TABLE moves ENABLE ROW LEVEL SECURITY
CREATE POLICY first_move ON moves FOR SELECT USING (id = 1)
stocker> MERGE INTO stock USING moves ON moves.id = stock.id WHEN MATCHED THEN UPDATE SET n = -1
stocker> UPDATE stock SET n = -2 FROM moves WHERE moves.id = stock.id RETURNING moves.id
SELECT * FROM stock ORDER BY id
SELECT * FROM moves ORDER BY id
DROP TABLE stock, moves
