file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(compatibility_test ${sources} ../cluster/cluster_fixture.cc)
target_compile_definitions(compatibility_test
                           PRIVATE QUORATE_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
target_link_libraries(compatibility_test PRIVATE quorate_local_cluster GTest::gmock_main)
discover_cluster_tests(compatibility_test compatibility)
