-- ON CONFLICT uses a partial index whose predicate its condition implies.
CREATE TABLE invoice (a int, b int, c int, d int, e int, f int, cents int DEFAULT 1,
  status varchar(9) DEFAULT 'open', is_current boolean DEFAULT true,
  is_deleted boolean DEFAULT false);
CREATE UNIQUE INDEX ON invoice (a)
  WHERE status::text <> ALL (ARRAY['void'::varchar, 'draft'::varchar]::text[]);
CREATE UNIQUE INDEX ON invoice (b) WHERE is_current = true;
CREATE UNIQUE INDEX ON invoice (c) WHERE NOT is_deleted;
CREATE UNIQUE INDEX ON invoice (d) WHERE status IN ('open', 'sent');
CREATE UNIQUE INDEX ON invoice (e) WHERE status IS NOT NULL;
CREATE UNIQUE INDEX ON invoice (f) WHERE cents > 0;
INSERT INTO invoice VALUES (1, 1, 1, 1, 1, 1);
INSERT INTO invoice (a) VALUES (1) ON CONFLICT (a) WHERE status NOT IN ('draft', 'void') DO NOTHING;
INSERT INTO invoice (a) VALUES (1) ON CONFLICT (a) WHERE status = 'open' DO NOTHING;
INSERT INTO invoice (a) VALUES (1) ON CONFLICT (a) WHERE status <> 'void' AND status <> 'draft'
  DO NOTHING;
INSERT INTO invoice (b) VALUES (1) ON CONFLICT (b) WHERE is_current DO NOTHING;
INSERT INTO invoice (c) VALUES (1) ON CONFLICT (c) WHERE is_deleted = false DO NOTHING;
INSERT INTO invoice (d) VALUES (1) ON CONFLICT (d) WHERE 'open' = status
  DO UPDATE SET cents = 5 RETURNING *;
INSERT INTO invoice (e) VALUES (1) ON CONFLICT (e) WHERE status <> 'void' DO NOTHING;
INSERT INTO invoice (f) VALUES (1) ON CONFLICT (f) WHERE cents >= 1 DO NOTHING;
INSERT INTO invoice (f) VALUES (1) ON CONFLICT (f) WHERE cents IN (3, 4) DO NOTHING;

-- errors
INSERT INTO invoice (a) VALUES (1) ON CONFLICT (a) WHERE status <> 'void' DO NOTHING;
INSERT INTO invoice (a) VALUES (1) ON CONFLICT (a) WHERE status IN ('open', 'void') DO NOTHING;
INSERT INTO invoice (b) VALUES (1) ON CONFLICT (b) WHERE is_deleted DO NOTHING;
INSERT INTO invoice (c) VALUES (1) ON CONFLICT (c) WHERE is_deleted DO NOTHING;
INSERT INTO invoice (d) VALUES (1) ON CONFLICT (d) WHERE status <> 'void' DO NOTHING;
INSERT INTO invoice (e) VALUES (1) ON CONFLICT (e) WHERE cents = 1 DO NOTHING;
INSERT INTO invoice (f) VALUES (1) ON CONFLICT (f) WHERE cents >= 0 DO NOTHING;
INSERT INTO invoice (f) VALUES (1) ON CONFLICT (f) DO NOTHING;
