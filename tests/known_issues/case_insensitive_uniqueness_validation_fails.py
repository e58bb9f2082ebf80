"""ActiveRecord cannot save a model that validates uniqueness with case_sensitive: false.

Needs ruby-activerecord and ruby-pg. --control passes case_sensitive: true.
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
class Customer < ActiveRecord::Base
  validates :email, uniqueness: { case_sensitive: ARGV[1] == 'True' }
end
begin
  Customer.create!(email: 'ada@example.com')
rescue ActiveRecord::StatementInvalid => error
  puts error.message.lines.first
end
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE customers (id bigserial PRIMARY KEY, email varchar)")
        output = subprocess.check_output(
            ["ruby", "-e", RUBY_PROGRAM, cluster.dsns[0], str(options.control)], text=True
        )
        if not connection.execute("SELECT email FROM customers").fetchall():
            raise BugFound(f"expected a saved customer, got {output.strip()}")


run_reproduction(reproduce_bug)
