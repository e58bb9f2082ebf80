"""DEFAULT 't'::boolean is reported as true::boolean, in which ActiveRecord finds no default.

Every logical backup and pg_dump of an earlier release spells DEFAULT 't' that way. PostgreSQL
reports true. --control omits the cast.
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
print Invoice.new.is_due.inspect
Invoice.create!(is_due: nil)
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        default = "'t'" if options.control else "'t'::boolean"
        connection.execute(
            f"CREATE TABLE invoices (id serial PRIMARY KEY, is_due boolean DEFAULT {default})"
        )
        model_default = subprocess.check_output(
            ["ruby", "-e", RUBY_PROGRAM, cluster.dsns[0]], text=True
        )
        (stored_value,) = connection.execute("SELECT is_due FROM invoices").fetchone()
        if (model_default, stored_value) != ("true", None):
            (expression,) = connection.execute(
                "SELECT column_default FROM information_schema.columns WHERE column_name = 'is_due'"
            ).fetchone()
            raise BugFound(
                f"expected Invoice.new.is_due = true and a stored NULL after create!(is_due: nil),"
                f" got {model_default} and {stored_value}; column_default is {expression}"
            )


run_reproduction(reproduce_bug)
