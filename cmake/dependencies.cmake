find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PostgreSQL REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
find_package(tomlplusplus REQUIRED)

# The parser reads libpg_query's raw tree, whose node types are in the server headers of the same
# PostgreSQL major version (package postgresql-server-dev-15).
find_path(POSTGRESQL_SERVER_INCLUDE_DIRECTORY nodes/parsenodes.h REQUIRED
          PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH)
add_library(raw_sql_parser INTERFACE)
target_include_directories(raw_sql_parser SYSTEM INTERFACE ${POSTGRESQL_SERVER_INCLUDE_DIRECTORY})
target_link_libraries(raw_sql_parser INTERFACE pg_query)
