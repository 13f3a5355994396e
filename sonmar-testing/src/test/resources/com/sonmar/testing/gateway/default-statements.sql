SET TimeZone = 'Asia/Tokyo'
CREATE TABLE tasks (id uuid DEFAULT gen_random_uuid() PRIMARY KEY, n integer, rank numeric(4,1) DEFAULT 2.25 NOT NULL, state text NOT NULL DEFAULT 'new', author text DEFAULT current_user, due timestamptz DEFAULT '2030-01-01', created timestamptz DEFAULT now(), note text DEFAULT NULL)
SET TimeZone = 'UTC'
INSERT INTO tasks (n) VALUES (1), (1), (2)
INSERT INTO tasks (n, state) SELECT 3, 'done' FROM generate_series(1, 100)
INSERT INTO tasks VALUES (DEFAULT, 4, DEFAULT), (DEFAULT, 4, 7)
INSERT INTO tasks DEFAULT VALUES
INSERT INTO tasks (n, author) VALUES ((SELECT max(n) + 1 FROM tasks), NULL), (6, DEFAULT)
INSERT INTO tasks (n, state) VALUES (7, NULL)
SELECT n, rank, state, author, due, note, count(DISTINCT id), bool_and(created > now() - interval '1 hour') FROM tasks GROUP BY 1, 2, 3, 4, 5, 6 ORDER BY 1, 2
UPDATE tasks SET state = DEFAULT, note = DEFAULT WHERE n = 3
ALTER TABLE tasks ALTER COLUMN state SET DEFAULT 'a' || 'b', ALTER author DROP DEFAULT
UPDATE tasks SET state = DEFAULT, note = DEFAULT WHERE n = 2
ALTER TABLE tasks RENAME state TO status
ALTER TABLE tasks DROP COLUMN due
ALTER TABLE tasks ADD COLUMN due integer
INSERT INTO tasks (n) VALUES (8)
SELECT DISTINCT n, status, author, due FROM tasks ORDER BY 1
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'tasks' AND column_name <> 'status' ORDER BY ordinal_position
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'tasks'::regclass AND atthasdef AND attname <> 'status' ORDER BY 1
ALTER TABLE tasks ALTER n SET DEFAULT true
ALTER TABLE tasks ALTER n SET DEFAULT (SELECT 1)
ALTER TABLE tasks ALTER n SET DEFAULT count(*)
ALTER TABLE tasks ALTER missing SET DEFAULT 1
CREATE TABLE IF NOT EXISTS tasks (n integer DEFAULT 9)
CREATE USER guest
guest> ALTER TABLE tasks ALTER n SET DEFAULT 1
guest> ALTER TABLE tasks ALTER rank DROP DEFAULT
BEGIN; CREATE TABLE counters (id integer PRIMARY KEY, total integer DEFAULT 5); INSERT INTO counters VALUES (1), (2); UPDATE counters SET total = 0; COMMIT
INSERT INTO counters VALUES (1) ON CONFLICT (id) DO UPDATE SET total = counters.total + 1 + excluded.total
INSERT INTO counters VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET total = DEFAULT
SELECT * FROM counters ORDER BY 1
