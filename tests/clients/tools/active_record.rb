# Runs Rails migrations up and down, with queries and a schema dump in between.
require "active_record"
require "stringio"

def expect_equal(actual, expected)
  raise "expected #{expected.inspect}, got #{actual.inspect}" unless actual == expected
end

class CreateTables < ActiveRecord::Migration[6.1]
  def change
    create_table(:authors) { |table| table.string :name, null: false, index: { unique: true } }
    create_table :books do |table|
      table.references :author, foreign_key: true
      table.string :title, limit: 20
      table.decimal :price, precision: 8, scale: 2
      table.jsonb :details, default: {}
      table.timestamps
    end
  end
end

class ChangeBooks < ActiveRecord::Migration[6.1]
  def change
    add_column :books, :tags, :text, array: true, default: []
    rename_column :books, :title, :name
    up_only { change_column :books, :name, :string, limit: 80 }
    add_check_constraint :books, "price > 0", name: "positive_price"
    rename_table :books, :volumes
  end
end

class Author < ActiveRecord::Base
  has_many :volumes
end

class Volume < ActiveRecord::Base
end

def run_migrations(direction)
  migrations = [CreateTables.new("CreateTables", 1), ChangeBooks.new("ChangeBooks", 2)]
  ActiveRecord::Migrator.new(direction, migrations, ActiveRecord::SchemaMigration).migrate
end

ActiveRecord::Migration.verbose = false
ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
run_migrations(:up)
author = Author.create!(name: "Ada")
author.with_lock { author.volumes.create!(name: "Notes", price: 9.5, tags: %w[a b]) }
Author.upsert({ name: "Ada" }, unique_by: :name)
expect_equal(Author.joins(:volumes).group(:name).sum(:price), { "Ada" => 9.5 })
expect_equal(Volume.transaction { Volume.lock("FOR UPDATE SKIP LOCKED").first.tags }, %w[a b])
schema = ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
['t.string "name", limit: 80', 'add_foreign_key "volumes", "authors"',
 'name: "positive_price"'].each { |line| raise schema unless schema.include?(line) }
run_migrations(:down)
expect_equal(ActiveRecord::Base.connection.tables.sort, %w[ar_internal_metadata schema_migrations])
puts "passed"
