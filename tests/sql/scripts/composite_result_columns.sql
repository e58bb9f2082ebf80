-- Only the whole result of a function in FROM is replaced by its fields.
CREATE TYPE price AS (amount int, currency text);
CREATE FUNCTION list_quotes() RETURNS TABLE (id int, price price, note text) LANGUAGE sql AS $$ SELECT 1, '(5,EUR)'::price, 'express' $$;
CREATE FUNCTION list_prices() RETURNS TABLE (price price) LANGUAGE sql AS $$ SELECT '(5,EUR)'::price $$;
CREATE FUNCTION get_quote(OUT id int, OUT price price) LANGUAGE sql AS $$ SELECT 1, '(5,EUR)'::price $$;
CREATE FUNCTION list_records() RETURNS SETOF record LANGUAGE sql AS $$ SELECT 1, '(5,EUR)'::price $$;
SELECT id, price::text, note FROM list_quotes();
SELECT to_json(q)::text FROM list_quotes() WITH ORDINALITY AS q;
SELECT to_json(q)::text FROM ROWS FROM (list_quotes(), list_prices()) AS q;
SELECT * FROM list_prices();
SELECT id, (price).amount FROM get_quote();
SELECT id, (price).amount FROM list_records() AS (id int, price price);
