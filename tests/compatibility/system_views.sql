-- Views whose system tables have gained columns, or whose table a later system table hides.
-- ef5b437/system_views_cluster.tar.xz has a local cluster of that release, stopped after this
-- script, and ef5b437/system_views.backup a logical backup from before the table pg_user.
CREATE VIEW all_conversions AS SELECT * FROM pg_conversion;
CREATE VIEW all_operators AS SELECT * FROM pg_operator;
CREATE VIEW all_members AS SELECT * FROM pg_publication_rel;
CREATE VIEW all_subscriptions AS SELECT * FROM pg_subscription;
CREATE VIEW all_tablespaces AS SELECT * FROM pg_tablespace;
CREATE VIEW all_triggers AS SELECT * FROM pg_trigger;
CREATE VIEW own_columns AS SELECT * FROM information_schema.columns WHERE table_schema = 'public';
CREATE TABLE pg_user AS SELECT generate_series(1, 5) AS id;
CREATE VIEW user_count AS SELECT count(*) FROM pg_user;
CREATE VIEW user_ids AS SELECT min(id), (SELECT max(id) FROM pg_user) FROM pg_user;
