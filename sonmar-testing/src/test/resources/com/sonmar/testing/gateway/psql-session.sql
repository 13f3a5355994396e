\dt
\dv
\di
\d
\d events
\d "Order Lines"
\d "Order Lines_pkey"
\d revenue
\dt public.ev*
\dm
\ds
\df
\dT
\dD
\dE
\des
\dy
\dRp
\db pg_default
CREATE TABLE psql_copies (id integer PRIMARY KEY, note text);
\copy (SELECT event_id, channel || E',"\n' FROM events WHERE event_id < 5) TO 'rows.csv' CSV HEADER
\copy psql_copies FROM 'rows.csv' CSV HEADER
\copy (SELECT * FROM psql_copies ORDER BY id) TO stdout
\set FETCH_COUNT 3
SELECT * FROM psql_copies ORDER BY id;
\unset FETCH_COUNT
\set ON_ERROR_ROLLBACK on
\set VERBOSITY sqlstate
BEGIN;
INSERT INTO psql_copies VALUES (NULL);
DELETE FROM psql_copies WHERE id > 1;
COMMIT;
SELECT count(*) AS row_count FROM psql_copies \gset
\echo :row_count
SELECT * FROM events \gdesc
PREPARE find_amount (bigint) AS SELECT amount + $2 AS amount FROM events WHERE event_id = $1;
EXECUTE find_amount(1 + 1, '0.5');
DEALLOCATE find_amount;
EXECUTE find_amount(1, 1);
INSERT INTO psql_copies VALUES (7, gen_random_uuid()), (8, gen_random_uuid()) \; INSERT INTO psql_copies VALUES (9, gen_random_uuid());
INSERT INTO psql_copies SELECT n, gen_random_uuid() FROM generate_series(10, 20000) n;
SELECT count(DISTINCT note) FROM psql_copies WHERE note ~ '^.{14}4.{4}[89ab]';
DROP TABLE psql_copies;
