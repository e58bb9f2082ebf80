# Parsing the standard library and third-party headers takes about half of a build, so all targets
# share two precompiled headers. The linter does not use them, and so detects a missing #include.
set(library_headers
    <algorithm> <array> <atomic> <bitset> <chrono> <cmath> <deque> <filesystem> <functional> <map>
    <memory> <mutex> <numeric> <optional> <random> <ranges> <set> <span> <string> <thread> <variant>
    <vector> <absl/container/btree_map.h> <absl/container/btree_set.h>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/container/inlined_vector.h> <absl/functional/any_invocable.h>
    <absl/functional/function_ref.h> <boost/mp11/algorithm.hpp> <boost/pfr/core.hpp> <fmt/format.h>
    <spdlog/spdlog.h> <tl/expected.hpp>)

function(add_precompiled_header name)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE spdlog::spdlog)
  target_precompile_headers(${name} PRIVATE ${ARGN})
  # ccache requires reproducible output.
  target_compile_options(${name} PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
endfunction()

add_precompiled_header(library_header ${library_headers})
add_precompiled_header(test_header ${library_headers} <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(test_header PRIVATE GTest::gtest)

# Makes the C++ sources of every target in `directory`, but not below it, use `header`.
function(use_precompiled_header header directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(type ${target} TYPE)
    if(type MATCHES "STATIC_LIBRARY|EXECUTABLE")
      target_precompile_headers(${target} REUSE_FROM ${header})
    endif()
  endforeach()
endfunction()

file(GLOB_RECURSE c_sources src/*.c)
set_source_files_properties(${c_sources} PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
use_precompiled_header(library_header ${PROJECT_SOURCE_DIR})
get_directory_property(test_directories DIRECTORY tests SUBDIRECTORIES)
foreach(directory IN LISTS test_directories ITEMS tests)
  use_precompiled_header(test_header ${directory})
endforeach()
