CREATE TABLE hosts (address inet PRIMARY KEY DEFAULT '::1', net cidr UNIQUE, flags bit(4) DEFAULT '0101' CHECK (flags <> X'F'), tags varbit(9) DEFAULT B'1', flag bit);
CREATE INDEX ON hosts (flags);
CREATE INDEX ON hosts (tags);
INSERT INTO hosts DEFAULT VALUES;
INSERT INTO hosts VALUES ('10.1.2.3/8', '10.1.2.3/8'::inet, B'0011', '', '1');
INSERT INTO hosts VALUES ('10.0.0.9/9', '10.1.2.3/9'::inet, B'0111', '0', '0');
INSERT INTO hosts VALUES ('9.255.0.1', '10.1/16', 5::bit(4), X'A5' || B'1', NULL);
SELECT *, address::text AS written, to_json(hosts) FROM hosts ORDER BY address;
SELECT net FROM hosts WHERE net > '10/8' ORDER BY net;
SELECT net FROM hosts WHERE net = '10.1.2.3/8';
SELECT a.address, b.net FROM hosts a JOIN hosts b ON a.address <<= b.net;
SELECT flags FROM hosts WHERE flags = B'0101';
SELECT flags FROM hosts WHERE flags = B'0111';
SELECT flags FROM hosts WHERE flags = X'3';
SELECT flags FROM hosts WHERE flags > '01' AND flags IN ('0101', '01010') ORDER BY flags;
SELECT tags FROM hosts WHERE tags < flags OR tags >= B'10' ORDER BY tags;
SELECT B'101', X'1f', B'101'::bit, B'101'::bit(5), B'101'::varbit(2), ('x' || md5('a'))::bit(64)::bigint, '{5}'::int[]::bit(3)[], ARRAY[5]::bit(3)[];
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'hosts'::regclass AND attnum > 0;
SELECT data_type::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'hosts';

-- errors
SELECT '10.1.2'::inet;
SELECT '10.1.2.256'::inet;
SELECT '10.1.2.3/33'::inet;
SELECT '1::2::3'::inet;
SELECT '10.1.2.3/8'::cidr;
SELECT B'12';
UPDATE hosts SET flags = '1';
UPDATE hosts SET flags = '1111';
UPDATE hosts SET tags = X'FFF';

-- unsupported
SELECT bit_or(flags) FROM hosts;
