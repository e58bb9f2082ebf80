-- Values at the limits of their types, and types that PostgreSQL compares without a cast.
CREATE TABLE moment (day date UNIQUE, local timestamp UNIQUE, instant timestamptz UNIQUE);
INSERT INTO moment VALUES ('300000-01-01', '294276-12-31 23:59:59', '294276-12-31 23:59:59Z'),
  ('294277-01-01', '2031-05-06', '2031-05-06Z'), ('2031-05-06', NULL, NULL),
  ('4714-11-24 BC', '4714-11-24 BC', '4714-11-24 00:00Z BC'),
  ('infinity', 'infinity', 'infinity'), ('-infinity', '-infinity', '-infinity');
CREATE VIEW comparison AS SELECT a.day, b.day AS other_day, a.day < b.local AS c1,
  a.day = b.local AS c2, a.day >= b.instant AS c3, a.local > b.instant AS c4,
  b.instant IS DISTINCT FROM a.local AS c5 FROM moment a, moment b;
SELECT date '300000-01-01' > timestamp '2031-05-06';
SELECT day FROM moment WHERE day BETWEEN timestamp '2000-01-01' AND timestamptz 'infinity';
SELECT day FROM moment WHERE local < date '300000-01-01';
SELECT day FROM moment WHERE instant = ANY ('{300000-01-01,2031-05-06,NULL}'::date[]);
SELECT day, day > ALL (ARRAY[local]), day IN (SELECT local FROM moment) FROM moment;
SELECT day FROM moment WHERE local IN (SELECT day FROM moment);
SELECT a.day FROM moment a JOIN moment b ON a.day = b.instant;
SET TimeZone = 'Asia/Tokyo';
TABLE comparison;
SET TimeZone = 'America/Los_Angeles';
TABLE comparison;
SET TimeZone = 'UTC';

-- NULLIF has the type of its first argument wherever the comparison needs no cast of it.
SELECT nullif(date '2031-05-06', timestamp '2000-01-01');
SELECT nullif(day, local), nullif(day, instant), nullif(local, day), nullif(local, instant),
  nullif(instant, day), nullif(instant, local), nullif(local::timestamp(0), instant) FROM moment;
SELECT nullif(1::int2, 2::int8), nullif(1, 2.0), nullif(1, 2::real), nullif(1::real, 2::float8),
  nullif('a'::name, 'b'::text), nullif('a'::char(2), 'b'::text), nullif('a'::varchar(2), 'b'),
  nullif(time '01:00', interval '2 hours'), nullif(1.0::numeric(3, 1), 2), nullif(1, 2::oid);

-- Only the final result of an aggregate is limited.
SELECT variance(amount), var_pop(amount), stddev(amount)
  FROM (VALUES (7e131071), (7e131071 + 1)) AS sample (amount);
SELECT variance(amount) = 0, stddev_pop(amount)
  FROM (VALUES (0), (1e-500 - 1e-16000)) AS sample (amount);
SELECT md5(stddev(amount)::text), sum(amount) = 7e131071
  FROM (VALUES (7e131071), (7e131071), (-7e131071)) AS sample (amount);
SELECT variance(amount), sum(amount) FROM (VALUES (1e-9000), (3e-9000)) AS sample (amount);
SELECT variance(9223372036854775807 - step) FROM generate_series(1, 9) AS step;
SELECT sum(amount), avg(amount) FROM (VALUES (1.50), (-1.50), (2), (0.000)) AS sample (amount);

-- errors
SELECT sum(amount) FROM (VALUES (7e131071), (7e131071)) AS sample (amount);
SELECT date '300000-01-01'::timestamp;
SELECT '1'::"interval"(3);

-- unsupported
SELECT NULL::nummultirange;
SELECT NULL::_macaddr;

SELECT size, pg_size_pretty(size), pg_size_pretty(-size), pg_size_pretty(size::bigint)
  FROM unnest('{0, 10.50, 10239.9, 10240, 10485247, 10485248, 10736893952, 9e18}'::numeric[]) size;
SELECT size, pg_size_pretty(size) FROM unnest('{1e30, NaN, Infinity, -Infinity}'::numeric[]) size;
