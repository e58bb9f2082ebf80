CREATE TABLE parcels (id int PRIMARY KEY, label text);
INSERT INTO parcels SELECT i, 'p' || i FROM generate_series(1, 5) i;
CREATE FUNCTION walk(first int) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  later CURSOR FOR SELECT * FROM parcels WHERE id >= first ORDER BY id; --
  ranged CURSOR (low int, high int) IS SELECT label FROM parcels WHERE id BETWEEN low AND high ORDER BY id; --
  unbound REFCURSOR; --
  item parcels; number int; name text; --
BEGIN
  OPEN later; --
  first := 100; --
  UPDATE parcels SET label = label || '!'; --
  LOOP FETCH later INTO item; EXIT WHEN NOT FOUND; RETURN NEXT item::text; END LOOP; --
  RETURN NEXT item::text; --
  CLOSE later; --
  FOR entry IN later LOOP RETURN NEXT 'none'; END LOOP; --
  RETURN NEXT FOUND; --
  FOR entry IN ranged(2, 5) LOOP
    entry.label := upper(entry.label); RETURN NEXT entry.label; --
    MOVE ranged; --
  END LOOP; --
  OPEN ranged(high := 2, low := '1'); FETCH ranged INTO name; RETURN NEXT name; CLOSE ranged; --
  OPEN unbound FOR EXECUTE 'SELECT id, label FROM parcels WHERE id > $1 ORDER BY 1' USING 3; --
  FETCH NEXT FROM unbound INTO number, name; RETURN NEXT number || name; CLOSE unbound; --
  BEGIN OPEN unbound FOR SELECT 1; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN NULL; END; --
  OPEN unbound FOR DELETE FROM parcels WHERE id = 5 RETURNING id; --
  FETCH unbound INTO number; RETURN NEXT number; CLOSE unbound; --
END $$;
SELECT string_agg(coalesce(line, 'null'), ' ') FROM walk(3) line;
CREATE FUNCTION scroll(step int) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE ids SCROLL CURSOR FOR SELECT id FROM parcels ORDER BY id; id_value int; moved int; --
BEGIN
  OPEN ids; --
  FETCH LAST FROM ids INTO id_value; RETURN NEXT id_value; --
  FETCH PRIOR FROM ids INTO id_value; RETURN NEXT id_value; --
  FETCH RELATIVE step FROM ids INTO id_value; RETURN NEXT id_value; --
  FETCH ABSOLUTE step FROM ids INTO id_value; RETURN NEXT id_value; --
  MOVE FORWARD step FROM ids; GET DIAGNOSTICS moved = ROW_COUNT; RETURN NEXT moved || ' ' || FOUND; --
  MOVE BACKWARD step FROM ids; GET DIAGNOSTICS moved = ROW_COUNT; RETURN NEXT moved || ' ' || FOUND; --
  MOVE FORWARD ALL FROM ids; GET DIAGNOSTICS moved = ROW_COUNT; RETURN NEXT moved; --
  FETCH ids INTO id_value; RETURN NEXT id_value; --
  MOVE BACKWARD ALL FROM ids; GET DIAGNOSTICS moved = ROW_COUNT; RETURN NEXT moved; --
  FETCH FIRST FROM ids INTO id_value; RETURN NEXT id_value; --
  CLOSE ids; --
END $$;
SELECT step, (SELECT string_agg(coalesce(line, 'null'), ',') FROM scroll(step) line) FROM generate_series(-6, 6) step;

-- errors
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; CLOSE c; MOVE c; END $$;
DO $$ DECLARE c refcursor; BEGIN CLOSE c; END $$;
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'DELETE FROM parcels'; END $$;
DO $$ DECLARE c int; BEGIN OPEN c FOR SELECT 1; END $$;
DO $$ DECLARE c CURSOR (a int) FOR SELECT a; BEGIN OPEN c; END $$;
SELECT scroll(NULL);

-- unsupported
DO $$ DECLARE c refcursor := 'name'; BEGIN END $$;
DO $$ DECLARE c refcursor; BEGIN c := 'name'; END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN RAISE NOTICE '%', c; END $$;
DO $$ DECLARE c CURSOR FOR TABLE parcels; BEGIN OPEN c; MOVE c; DELETE FROM parcels WHERE CURRENT OF c; END $$;
CREATE FUNCTION open_parcels() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor; BEGIN RETURN c; END $$;
