SELECT count(*), sum(amount), count(discount), avg(discount), sum(quantity), sum(serial), avg(serial / 4096) FROM facts
SELECT kind, count(*), sum(amount), count(discount), avg(discount), sum(quantity), sum(serial), avg(serial / 4096) FROM facts GROUP BY 1
SELECT sum(coalesce(discount, 0)), avg(amount - coalesce(discount, 0.125)), sum(coalesce(discount, quantity, amount) * coalesce(quantity, 1.5)) FROM facts
SELECT kind, sum(coalesce(discount, 0)), avg(amount - coalesce(discount, 0.125)), sum(coalesce(discount, quantity, amount) * coalesce(quantity, 1.5)) FROM facts GROUP BY 1
SELECT avg(amount / nullif(quantity, 0)), sum(amount / 100.0), sum(amount / nullif(discount, 0)), sum(serial / 1024.0), sum(amount / 8 * quantity) FROM facts
SELECT kind, avg(amount / nullif(quantity, 0)), sum(amount / 100.0), sum(amount / nullif(discount, 0)), sum(serial / 1024.0), sum(amount / 8 * quantity) FROM facts GROUP BY 1
SELECT sum(round(amount / nullif(quantity, 0), 2)), sum(trunc(amount / 7, 3)), sum(round(amount * 1.07, 2)), sum(ceil(amount / 3)), sum((amount / 3)::integer) FROM facts
SELECT kind, sum(round(amount / nullif(quantity, 0), 2)), sum(trunc(amount / 7, 3)), sum(round(amount * 1.07, 2)), sum(ceil(amount / 3)), sum((amount / 3)::integer) FROM facts GROUP BY 1
SELECT sum(floor(amount)), sum(ceil(amount * quantity)), sum(round(amount)), sum(trunc(discount)), sum(amount::integer), sum((amount * quantity)::numeric(9,1)) FROM facts
SELECT kind, sum(floor(amount)), sum(ceil(amount * quantity)), sum(round(amount)), sum(trunc(discount)), sum(amount::integer), sum((amount * quantity)::numeric(9,1)) FROM facts GROUP BY 1
SELECT sum(abs(amount)), sum(-(amount * quantity)), sum(greatest(amount, 10)), sum(least(amount, 0)), sum(least(discount, 5)), sum(least(serial, 3)) FROM facts
SELECT kind, sum(abs(amount)), sum(-(amount * quantity)), sum(greatest(amount, 10)), sum(least(amount, 0)), sum(least(discount, 5)), sum(least(serial, 3)) FROM facts GROUP BY 1
SELECT sum(serial / 1000), sum(serial % 1000), sum(quantity / 2), sum(quantity % 2), sum(quantity / -2) FROM facts
SELECT kind, sum(serial / 1000), sum(serial % 1000), sum(quantity / 2), sum(quantity % 2), sum(quantity / -2) FROM facts GROUP BY 1
SELECT min(amount), max(discount), max(at), min(at), max(ratio), min(extreme), max(amount * quantity), min(amount * quantity), max(coalesce(discount, 0)) FROM facts
SELECT kind, min(amount), max(discount), max(at), min(at), max(ratio), min(extreme), max(amount * quantity), min(amount * quantity), max(coalesce(discount, 0)) FROM facts GROUP BY 1
SELECT stddev(amount), var_pop(discount), var_samp(serial), stddev(amount * quantity), stddev(coalesce(discount, 0)) FROM facts
SELECT kind, stddev(amount), var_pop(discount), var_samp(serial), stddev(amount * quantity), stddev(coalesce(discount, 0)) FROM facts GROUP BY 1
SELECT count(*) FILTER (WHERE amount > 100), sum(amount) FILTER (WHERE coupon = 'c1' OR quantity < 0), sum(discount) FILTER (WHERE kind = 'none'), count(*) FILTER (WHERE coupon IS NULL) FROM facts
SELECT kind, count(*) FILTER (WHERE amount > 100), sum(amount) FILTER (WHERE coupon = 'c1' OR quantity < 0), sum(discount) FILTER (WHERE kind = 'none'), count(*) FILTER (WHERE coupon IS NULL) FROM facts GROUP BY 1
SELECT sum(CASE WHEN kind = 'k1' THEN -amount ELSE amount END), sum(CASE WHEN kind = 'k2' THEN amount * quantity ELSE 0 END), avg(CASE WHEN coupon <> 'c1' AND quantity > 1 THEN 1.0 ELSE 0 END) FROM facts
SELECT kind, sum(CASE WHEN kind = 'k1' THEN -amount ELSE amount END), sum(CASE WHEN kind = 'k2' THEN amount * quantity ELSE 0 END), avg(CASE WHEN coupon <> 'c1' AND quantity > 1 THEN 1.0 ELSE 0 END) FROM facts GROUP BY 1
SELECT sum(CASE WHEN quantity = 0 THEN NULL WHEN amount / quantity > 50 THEN discount ELSE 10 / quantity END), max(CASE WHEN discount > 9 THEN CASE WHEN quantity > 1 OR ratio < 0 THEN ratio ELSE -ratio END END) FROM facts
SELECT kind, sum(CASE WHEN quantity = 0 THEN NULL WHEN amount / quantity > 50 THEN discount ELSE 10 / quantity END), max(CASE WHEN discount > 9 THEN CASE WHEN quantity > 1 OR ratio < 0 THEN ratio ELSE -ratio END END) FROM facts GROUP BY 1
SELECT max(ratio * quantity), min(ratio / 3 + amount::float8), max(ratio - (amount * quantity)::float8), min((serial * 0.01)::float8) FROM facts
SELECT kind, max(ratio * quantity), min(ratio / 3 + amount::float8), max(ratio - (amount * quantity)::float8), min((serial * 0.01)::float8) FROM facts GROUP BY 1
SELECT coupon, kind, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT quantity, zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT upper(coupon), kind || '/' || zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT coalesce(coupon, 'none'), kind IN ('k1', 'k2'), count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT floor(amount / 50) * 50, kind, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT round(amount, -1), zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT floor(ratio / 5) * 5, zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT CASE WHEN amount < 50 THEN 'small' WHEN discount < 100 THEN coupon END, quantity > 2 OR discount > 100, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT quantity > 2 AND discount > 100, quantity IN (-2, 1, NULL), count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT date_trunc('minute', at), coupon, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT date_bin('15 seconds', at, timestamptz '2001-01-01 00:00:05+00'), date_bin('12 seconds', at, timestamptz '2001-01-01 00:00:00+00'), count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT floor(extract(epoch FROM at) / 15) * 15, kind, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT floor(extract(epoch FROM at) / -60), zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT date_trunc('minute', at AT TIME ZONE zone), zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT CASE WHEN quantity > 1 THEN date_trunc('hour', at AT TIME ZONE 'America/New_York') END, zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT amount, zone, count(*), sum(amount), sum(coalesce(discount, 0)) FROM facts GROUP BY 1, 2
SELECT kind, count(*), sum(discount) FROM facts WHERE coupon = 'c1' OR kind = 'k2' OR discount > 200 GROUP BY 1
SELECT kind, count(*), sum(discount) FROM facts WHERE coupon IS NOT NULL AND (quantity = 1 OR (amount > 300 AND coupon <> 'c2')) GROUP BY 1
SELECT kind, count(*), sum(discount) FROM facts WHERE quantity IN (-2, 1, 70) AND ratio > 2.5 GROUP BY 1
SELECT kind, count(*), sum(discount) FROM facts WHERE coalesce(coupon, 'c1') = 'c1' AND quantity NOT IN (0, 3) GROUP BY 1
SELECT kind, count(*), sum(discount) FROM facts WHERE amount * quantity >= 100 OR discount IS NULL GROUP BY 1
SELECT sum(amount / quantity) FROM facts -- fails
SELECT sum(ratio / quantity) FROM facts -- fails
SELECT sum((amount * quantity)::numeric(5,2)) FROM facts -- fails
SELECT sum((amount * 100)::smallint) FROM facts -- fails
SELECT sum(ratio * 1e308) FROM facts -- fails
SELECT sum(extreme * 1e-300) FROM facts -- fails
SELECT kind, sum(discount / nullif(amount, 0) * 100), sum(1 - amount / 7), sum(amount / 3 - discount / 7), sum(ceil(amount / 3 * 3 - amount)), count(*) FILTER (WHERE amount / 3 * 3 < amount) FROM facts GROUP BY 1
SELECT zone, max(amount / 7), min(discount / nullif(amount, 0)), min(coalesce(discount, 0)), max(amount / 3 * 3 - amount), max(kind), min(coupon) FROM facts GROUP BY 1
SELECT width_bucket(amount, -10.5, 300, 7), width_bucket(discount, 200, 0, 4), count(*) FROM facts GROUP BY 1, 2
SELECT to_char(at, 'HH24:MI'), to_char(at AT TIME ZONE 'America/New_York', 'hh24 ss'), count(*) FROM facts GROUP BY 1, 2
SELECT to_char(at, 'ms'), count(*) FROM facts GROUP BY 1
SELECT floor(date_part('epoch', at) / 15), extract(epoch FROM at)::bigint / 15, count(*) FROM facts GROUP BY 1, 2
SELECT CASE WHEN amount > 100 THEN 'large' END, avg(coalesce(discount / nullif(quantity, 0), 0)), sum(CASE WHEN quantity > 0 THEN amount / quantity ELSE amount END), sum(coalesce(discount / 7, 0.000000001)) FROM facts GROUP BY 1
SELECT floor(date_part('epoch', at) / 15) * 15, floor(date_part('epoch', at) / 7), count(*) FROM facts GROUP BY 1, 2
SELECT discount, sum(quantity::float8), stddev(amount), max(ratio), min(serial) FROM facts GROUP BY 1
