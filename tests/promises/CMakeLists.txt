file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(quorate_promises STATIC ${sources})
target_link_libraries(quorate_promises PUBLIC quorate_local_cluster)

add_executable(promise_check main.cc)
target_link_libraries(promise_check PRIVATE quorate_promises)

add_executable(promises_test checker_test.cc recorder_test.cc)
target_link_libraries(promises_test PRIVATE quorate_promises postgres_server GTest::gmock_main)
gtest_discover_tests(promises_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS promises)

add_executable(scenario_test scenario_test.cc)
target_link_libraries(scenario_test PRIVATE quorate_promises GTest::gmock_main)
discover_cluster_tests(scenario_test promises)
