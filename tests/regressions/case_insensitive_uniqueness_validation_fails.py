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
  validates :email, :login, :code, :number, :token,
            uniqueness: { case_sensitive: ARGV[1] == 'True' }, allow_nil: true
end
begin
  values = { email: 'ada@example.com', login: 'ada', code: 'ab', number: '7',
             token: 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' }
  Customer.create!(values)
  duplicate = Customer.create(values.transform_values(&:upcase))
  puts duplicate.errors.attribute_names.join(' ')
rescue ActiveRecord::StatementInvalid => error
  puts error.message.lines.first
end
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE customers (id bigserial PRIMARY KEY, email varchar, login text,"
            " code char(4), number integer, token uuid)"
        )
        output = subprocess.check_output(
            ["ruby", "-e", RUBY_PROGRAM, cluster.dsns[0], str(options.control)], text=True
        )
        if not connection.execute("SELECT email FROM customers").fetchall():
            raise BugFound(f"expected a saved customer, got {output.strip()}")
        expected = "number token" if options.control else "email login code number token"
        if output.strip() != expected:
            raise BugFound(f"expected validation errors for {expected}, got {output.strip()}")


run_reproduction(reproduce_bug)
