cmake_minimum_required(VERSION 3.25)
project(Quorate VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-designated-field-initializers
                    -fno-omit-frame-pointer)

include(cmake/dependencies.cmake)
include(cmake/layers.cmake)
include(cmake/profile.cmake)

# Each layer lists the layers and libraries that it may include.
add_layer(base fmt::fmt tl::expected Boost::headers absl::flat_hash_map absl::flat_hash_set
          absl::btree absl::inlined_vector absl::function_ref absl::any_invocable absl::strings
          absl::cleanup spdlog::spdlog isal zstd)
add_layer(runtime base Boost::context OpenSSL::Crypto Threads::Threads)
add_layer(page base lz4)
add_layer(protocol page runtime)
add_layer(btree page)
add_layer(storage protocol)
add_layer(writer protocol btree)
add_layer(txn writer)
add_layer(types runtime absl::time gmp mpfr re2 nlohmann_json::nlohmann_json OpenSSL::Crypto crypt)
add_layer(sql types txn raw_sql_parser idn)
add_layer(pgwire sql)
add_layer(platform runtime rocksdb OpenSSL::SSL)
add_layer(node pgwire storage platform tomlplusplus::tomlplusplus)
add_layer(cli node CLI11::CLI11 PostgreSQL::PostgreSQL nlohmann_json::nlohmann_json curl pugixml)

add_executable(quorate src/cli/main.cc)
target_link_libraries(quorate PRIVATE quorate_cli)
target_compile_definitions(quorate PRIVATE QUORATE_VERSION="${PROJECT_VERSION}")

# The sanitizers bring their own allocator.
option(QUORATE_USE_JEMALLOC "Replace malloc with jemalloc" ON)
if(QUORATE_USE_JEMALLOC)
  target_link_libraries(quorate PRIVATE jemalloc)
endif()

include(cmake/packaging.cmake)

enable_testing()
add_subdirectory(tests)

include(cmake/one_definition.cmake)
include(cmake/precompiled_headers.cmake)
