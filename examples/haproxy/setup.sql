-- Run this with psql, as a superuser, before clients connect through the proxy.
--
-- The proxy sends the connections of one pool to different writers, and by default a read sees the
-- commits of other writers only within a second. A strong read sees every acknowledged commit.
ALTER DATABASE :"DBNAME" SET quorate.read_consistency = strong;
