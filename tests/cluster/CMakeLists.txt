file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(cluster_test ${sources})
target_link_libraries(cluster_test PRIVATE quorate_local_cluster GTest::gmock_main)
discover_cluster_tests(cluster_test cluster)
