CREATE TABLE events (event_id bigint NOT NULL, event_time timestamptz NOT NULL, store_id integer, channel text, amount numeric(12,2), ratio real, refunded boolean)
CREATE TABLE stores (store_id integer PRIMARY KEY, name varchar(10), region text, opened date)
CREATE TABLE orders (order_id bigint, line smallint, status text, total numeric(12,2), PRIMARY KEY (order_id, line))
CREATE TABLE holidays (day date, name text)
CREATE TABLE vacant (id integer, label text)
INSERT INTO events VALUES (1, '2024-01-01 10:05:00+00', 1, 'web', 10.50, 0.1, true), (2, '2024-01-01T10:55:00Z', 1, 'ios', 3, 0.5, false), (3, '2024-07-04 23:30:00-04', 2, 'web', -7.255, NULL, NULL), (4, '2024-07-04 12:00', 9, NULL, NULL, 2, true), (5, '2023-12-25 00:00:00.000001', NULL, 'Store', '100', 1e3, 'f'), (6, '2024-01-01 11:00', 2, 'web', 0, 0.1, DEFAULT)
INSERT INTO stores (region, store_id, name, opened) VALUES ('north', 1, 'Alpha', '2019-03-01'), ('north', 2, 'Beta', NULL), (NULL, 3, 'Gamma', date '2020-02-29')
INSERT INTO orders VALUES (7, 1, 'new', 5), (7, 2, 'new', 6.25), (8, 1, 'paid', NULL), (9, 1, NULL, 1)
INSERT INTO holidays SELECT '2024-01-01'::date, 'New Year' UNION ALL SELECT '2024-07-04', 'Independence'
