add_library(quorate_promises STATIC checker.cc dependency_graph.cc history.cc history_index.cc
            list_table.cc recorder.cc recording_client.cc)
target_include_directories(quorate_promises PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(quorate_promises PUBLIC quorate_cli)

add_executable(promises_test checker_test.cc recorder_test.cc)
target_link_libraries(promises_test PRIVATE quorate_promises postgres_server GTest::gmock_main)
gtest_discover_tests(promises_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS promises)
