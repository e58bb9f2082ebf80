databaseChangeLog:
  - changeSet:
      id: create-tables
      author: test
      changes:
        - createTable:
            tableName: authors
            columns:
              - column: {name: id, type: int, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(20), constraints: {unique: true}}
        - createTable:
            tableName: books
            columns:
              - column: {name: author_id, type: int}
  - changeSet:
      id: link-tables
      author: test
      preConditions:
        - tableExists: {tableName: books}
      changes:
        - addForeignKeyConstraint:
            constraintName: books_author
            baseTableName: books
            baseColumnNames: author_id
            referencedTableName: authors
            referencedColumnNames: id
        - createIndex:
            indexName: books_by_author
            tableName: books
            columns:
              - column: {name: author_id}
        - createSequence: {sequenceName: book_numbers}
        - createView: {viewName: author_names, selectQuery: SELECT name FROM authors}
