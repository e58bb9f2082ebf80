"""The catalog repeats the spelling of a boolean default, so ActiveRecord stores false for true.

--control writes the default as false instead of 'False'.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

RUBY_PROGRAM = """
require 'active_record'
require 'pg'
options = PG::Connection.conninfo_parse(ARGV[0]).to_h { |item| [item[:keyword], item[:val]] }
ActiveRecord::Base.establish_connection(
  adapter: 'postgresql', host: options['host'], port: options['port'],
  username: options['user'], password: options['password'], database: options['dbname'])
class Invoice < ActiveRecord::Base; end
Invoice.create!(is_paid: true)
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        default = "false" if options.control else "'False'"
        connection.execute(
            f"CREATE TABLE invoices (id serial PRIMARY KEY, is_paid boolean DEFAULT {default})"
        )
        subprocess.run(["ruby", "-e", RUBY_PROGRAM, cluster.dsns[0]], check=True)
        rows = connection.execute("SELECT is_paid FROM invoices").fetchall()
        if rows != [(True,)]:
            expression = connection.execute(
                "SELECT column_default FROM information_schema.columns"
                " WHERE column_name = 'is_paid'"
            ).fetchall()[0][0]
            raise BugFound(
                f"expected [(True,)] after Invoice.create!(is_paid: true), got {rows};"
                f" column_default is {expression}, expected false"
            )


run_reproduction(reproduce_bug)
