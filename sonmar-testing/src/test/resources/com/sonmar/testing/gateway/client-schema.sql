CREATE TABLE events (event_id bigint NOT NULL, event_time timestamptz NOT NULL, channel varchar(20), amount numeric(12,2), details jsonb) /* WITH (buckets = 16, time_column = 'event_time') */
CREATE TABLE "Order Lines" (dropped integer, line smallint, "Order" uuid, note text, price double precision, weight real, paid boolean, due date, created timestamp, image bytea, PRIMARY KEY ("Order", line))
ALTER TABLE "Order Lines" DROP COLUMN dropped
CREATE VIEW revenue AS SELECT channel, sum(amount) AS total, count(*) AS event_count FROM events GROUP BY channel
COMMENT ON TABLE events IS 'One row for each sale'
COMMENT ON COLUMN "Order Lines".note IS 'The buyer''s note'
INSERT INTO events SELECT n, timestamptz '2024-03-01 00:00Z' + n * interval '37 minutes', (ARRAY['web', 'app', 'store', NULL])[n % 4 + 1], n * 1.25, jsonb_build_object('item', jsonb_build_object('size', n % 3)) FROM generate_series(1, 1500) n
/* CALL sonmar.tier('events') */
INSERT INTO events SELECT event_id + 1500, event_time + interval '40 days', channel, amount, details FROM events WHERE event_id <= 500
INSERT INTO "Order Lines" VALUES (1, '00000000-0000-0000-0000-000000000007', 'a.b@example.org', 0.1, 1.5, true, '2024-02-29', '2024-02-29 23:59:59.123456', '\x00ff')
CREATE USER analyst PASSWORD 'analyst password'
GRANT SELECT ON events TO analyst
