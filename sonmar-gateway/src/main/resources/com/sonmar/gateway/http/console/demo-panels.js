/** The tables that `sonmar demo` creates. */
export const DEMO_TABLES = ['events', 'orders', 'holidays', 'stores'];

export const DEMO_PANELS = [
  {
    title: 'Percent of refunds per channel: the last ten minutes versus this hour on holidays since 2019',
    sql: `SELECT channel, 'last ten minutes' AS period, round(100 * count(*) / sum(count(*)) OVER (), 1) AS percent
          FROM events WHERE kind = 'refund' AND event_time >= now() - interval '10 minutes' GROUP BY 1
          UNION ALL
          SELECT f.channel, 'holiday average', round(100 * count(*) / sum(count(*)) OVER (), 1)
          FROM events f JOIN holidays h
            ON f.event_time >= (h.holiday_date + extract(hour FROM now() AT TIME ZONE h.time_zone)::integer * interval '1 hour') AT TIME ZONE h.time_zone
           AND f.event_time < (h.holiday_date + (extract(hour FROM now() AT TIME ZONE h.time_zone)::integer + 1) * interval '1 hour') AT TIME ZONE h.time_zone
          WHERE f.kind = 'refund' GROUP BY 1
          ORDER BY 1, 2 DESC`,
  },
  {
    title: 'Revenue per channel in ten-second steps',
    sql: `SELECT date_bin(interval '10 seconds', event_time, timestamptz '2000-01-01 00:00:00+00') AS time, channel, sum(amount)
          FROM events WHERE kind = 'sale' AND event_time >= now() - interval '5 minutes' GROUP BY 1, 2 ORDER BY 2, 1`,
  },
  {
    title: 'Orders by current status',
    sql: 'SELECT status, count(*) AS orders FROM orders GROUP BY 1 ORDER BY 1',
  },
  {
    title: 'Top stores by revenue in the last ten minutes',
    sql: `SELECT store_id, sum(amount) AS revenue FROM events
          WHERE kind = 'sale' AND event_time >= now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 5`,
  },
];
