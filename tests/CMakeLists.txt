include(GoogleTest)

# Defines the executable <name>_test from every .cc file under tests/<name>/.
function(add_layer_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name}_test PRIVATE QUORATE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE quorate_${name} GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name})
endfunction()

add_layer_test(base)

add_layer_test(runtime)
add_layer_test(platform)
# See platform/system_call_failure_test.cc.
target_link_options(platform_test PRIVATE LINKER:--wrap=open,--wrap=fsync,--wrap=epoll_ctl)

add_layer_test(page)
add_layer_test(btree)

add_layer_test(protocol)
add_layer_test(storage)
add_layer_test(writer)

add_library(quorate_test_volume STATIC support/engine/test_volume.cc)
target_include_directories(quorate_test_volume PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(quorate_test_volume PUBLIC quorate_simulated_cluster)
add_layer_test(txn quorate_test_volume)

add_library(postgres_server STATIC support/postgres_server.cc)
target_include_directories(postgres_server PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(postgres_server PUBLIC quorate_base PostgreSQL::PostgreSQL)

add_library(schedule_checker STATIC support/schedule_checker.cc)
target_link_libraries(schedule_checker PUBLIC postgres_server)

add_layer_test(types postgres_server)

add_library(quorate_sql_test_support STATIC support/engine/test_writer.cc support/test_session.cc)
target_include_directories(quorate_sql_test_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(quorate_sql_test_support PUBLIC quorate_sql quorate_test_volume)
add_layer_test(sql schedule_checker quorate_sql_test_support)

add_layer_test(pgwire quorate_sql_test_support postgres_server)

add_library(quorate_local_cluster STATIC support/local_cluster.cc)
target_include_directories(quorate_local_cluster PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(quorate_local_cluster PUBLIC QUORATE_EXECUTABLE="$<TARGET_FILE:quorate>")
target_link_libraries(quorate_local_cluster PUBLIC quorate_cli GTest::gtest)
add_dependencies(quorate_local_cluster quorate)

add_layer_test(node)
add_layer_test(cli postgres_server quorate_local_cluster)

# Registers tests that each run a whole cluster under load, and so need several cores.
# Further arguments go to gtest_discover_tests.
function(discover_cluster_tests target label)
  gtest_discover_tests(${target} DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES ${ARGN}
                       PROPERTIES LABELS ${label} PROCESSORS 4 TIMEOUT 600)
endfunction()

add_subdirectory(clients)
add_subdirectory(cluster)
add_subdirectory(compatibility)
add_subdirectory(promises)
add_subdirectory(regressions)
add_subdirectory(known_issues)
add_subdirectory(simulation)

add_test(NAME model COMMAND ${PROJECT_SOURCE_DIR}/model/check)
# COST starts the longest test first.
set_tests_properties(model PROPERTIES LABELS "model;external" PROCESSORS 8 TIMEOUT 1200 COST 1000)
