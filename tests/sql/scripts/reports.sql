CREATE TABLE charges (id int PRIMARY KEY, region text, customer int, amount numeric(8, 2), delay interval, details jsonb);
INSERT INTO charges SELECT n, (ARRAY['north', 'south', NULL])[n % 3 + 1], n % 4, nullif(n % 7, 0) * 1.25,
  n * interval '7 hours', jsonb_build_object('0', n, 'items', ARRAY[n, -n]) FROM generate_series(1, 23) n;

-- Grouping sets.
SELECT region, customer, sum(amount), count(*), GROUPING(region, customer) FROM charges GROUP BY ROLLUP (region, customer);
SELECT coalesce(region, 'all'), customer + 1, count(DISTINCT customer), max(region), count(*) FILTER (WHERE id > 9)
  FROM charges GROUP BY CUBE (region, customer) HAVING region IS NULL OR count(*) > 1;
SELECT upper(region) AS name, id / 10, array_agg(id ORDER BY id) FROM charges
  GROUP BY id / 10, GROUPING SETS ((1, customer), ROLLUP (name), (), ()) ORDER BY 1, 2, 3;
SELECT region, count(*), count(1), sum(1), array_agg(region), GROUPING(region) FROM charges WHERE id < 0 GROUP BY ROLLUP (region);
SELECT region, count(*) FROM charges WHERE false GROUP BY GROUPING SETS (region, customer);
SELECT 1 FROM charges GROUP BY ();
SELECT 5 AS five, 5 + count(*) FROM charges GROUP BY ROLLUP (five);
SELECT region, GROUPING(region), sum(sum(amount)) OVER (PARTITION BY GROUPING(region)) FROM charges GROUP BY region;
SELECT * FROM (SELECT region, sum(amount) FROM charges GROUP BY ROLLUP (region)) totals WHERE region IS NULL;
SELECT region, rank() OVER (ORDER BY region) FROM charges GROUP BY region, ROLLUP (region) ORDER BY GROUPING(region), 1;

-- errors
SELECT customer FROM charges GROUP BY ROLLUP (region);
SELECT GROUPING(customer) FROM charges GROUP BY ROLLUP (region);
SELECT GROUPING(region) FROM charges GROUP BY region, 1;
SELECT FROM charges WHERE GROUPING(region) = 0 GROUP BY region;

-- Ordered sets.
SELECT region, percentile_cont(0.9) WITHIN GROUP (ORDER BY amount), percentile_cont(0.33) WITHIN GROUP (ORDER BY delay DESC),
  percentile_disc(0) WITHIN GROUP (ORDER BY amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY delay) FILTER (WHERE id > 5),
  percentile_cont(NULL) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY customer DESC) FROM charges GROUP BY region;
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY region) FROM charges WHERE false;

-- errors
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM charges;
SELECT ntile(0) OVER () FROM charges;
SELECT nth_value(id, 0) OVER () FROM charges;

-- Windows.
SELECT n, ntile(CASE WHEN n % 10 > 2 THEN n % 10 END) OVER (PARTITION BY n / 10 ORDER BY n) FROM generate_series(1, 27) n ORDER BY n;
SELECT id, ntile(5) OVER by_id, ntile(100) OVER by_id, ntile(NULL) OVER by_id, nth_value(amount, 3) OVER by_id,
  percent_rank() OVER by_amount, cume_dist() OVER by_amount, percent_rank() OVER (PARTITION BY id)
  FROM charges WINDOW by_id AS (PARTITION BY region ORDER BY id), by_amount AS (ORDER BY amount);

SELECT n, count(charges.*), count(charges) FROM generate_series(3, 4) n LEFT JOIN charges ON customer = n GROUP BY n;
SELECT details[0], details['items'][-1], details['items']['0'], details[region], details['none']['x'] FROM charges;
SELECT regexp_matches('a1b22', '([a-z])(\d+)', 'g'), regexp_split_to_table('a, b,c', ', *');
SELECT (date '2024-01-01', date '2024-02-01') OVERLAPS (date '2024-01-01' + id * 3, date '2024-03-01') FROM charges;
CREATE SCHEMA IF NOT EXISTS public;

-- errors
SELECT details[1:2] FROM charges;
SELECT details[true] FROM charges;

-- unsupported
TABLE pg_stat_wal;
TABLE information_schema.parameters;

-- A subquery names its column, also through a wildcard.
SELECT (VALUES (1)), (SELECT * FROM (SELECT max(id) FROM charges) latest)::text;
