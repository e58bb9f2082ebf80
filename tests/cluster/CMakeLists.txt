file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(cluster_test ${sources})
target_compile_definitions(cluster_test PRIVATE QUORATE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(cluster_test PRIVATE quorate_local_cluster schedule_checker GTest::gmock_main)
# These saturate the machine or map gigabytes under ASan, and so stall the nodes of other tests.
set(exclusive_tests BackupValuesTest.RestoresValuesWithLongTextForms OverloadTest.Saturated*
    OverloadTest.InsertOfAMillion*)
list(JOIN exclusive_tests ":" exclusive_filter)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST TEST_FILTER "${exclusive_filter}"
                     PROPERTIES LABELS cluster RUN_SERIAL TRUE TIMEOUT 600)
discover_cluster_tests(cluster_test cluster TEST_FILTER "-${exclusive_filter}")
