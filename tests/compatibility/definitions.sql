-- Version 0.4.0 gives these views and routines other columns and types than a later query has.
-- ac15da91/definitions_cluster.tar.xz has a local cluster of that version, stopped after this script.
CREATE TYPE price AS (amount integer, currency text);
CREATE TABLE parcels (id integer PRIMARY KEY, price price, note text);
INSERT INTO parcels VALUES (1, '(5,EUR)', 'express');
CREATE FUNCTION list_prices() RETURNS TABLE (id integer, price price, note text)
  LANGUAGE sql STABLE AS 'SELECT id, price, note FROM parcels';
CREATE VIEW currencies AS SELECT id, currency FROM list_prices() AS p (id, amount, currency);
CREATE VIEW amounts AS SELECT id, amount FROM list_prices();
CREATE VIEW prices AS SELECT * FROM list_prices();

CREATE TYPE stop AS (position integer, depot text);
CREATE DOMAIN valid_stop AS stop CHECK ((VALUE).depot <> '');
CREATE TABLE stops (stop valid_stop);
CREATE TABLE routes AS SELECT ARRAY(SELECT stop FROM stops) AS stops;
CREATE FUNCTION count_stops(stops routes.stops%TYPE) RETURNS integer
  LANGUAGE sql AS 'SELECT cardinality(stops)';
CREATE FUNCTION get_stops() RETURNS routes.stops%TYPE LANGUAGE sql AS 'SELECT stops FROM routes';
