# A refresh copied a partition twice

Two publications of one subscription came to publish a partition under different names. The stream then failed, but an apply worker with a
backlog had not read that error yet. It started the copy that `REFRESH PUBLICATION` had requested, and the subscriber got each row twice.

Only the stream had checked the names. The session of a copy does not name its subscription, but it calls `pg_get_publication_tables` for each of its publications.
`COPY TO` at a slot's snapshot now checks those, and also refuses a table that they no longer publish under its name.

Test: `test_refresh_before_the_stream_error_copies_no_row_twice` of `tests/clients/test_replication.py`.
