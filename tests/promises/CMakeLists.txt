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
# One scenario for each kind of fault. The others are labelled "extended".
set(basic_scenarios */kill_writers */pause_writer */wipe_current_replicas */isolate_zone
    */fill_disks */kill_everything */random_faults */replace_isolated_storage)
list(JOIN basic_scenarios ":" basic_filter)
discover_cluster_tests(scenario_test promises TEST_FILTER "${basic_filter}")
discover_cluster_tests(scenario_test promises-extended TEST_FILTER "-${basic_filter}")
