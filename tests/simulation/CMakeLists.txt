file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS *.cc)
set(test_sources ${library_sources})
list(FILTER test_sources INCLUDE REGEX "(scenario|_test)\\.cc$")
file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc runtime/*.cc)
# The random SQL workloads, which only the simulator runs.
file(GLOB sql_sources CONFIGURE_DEPENDS sql/*.cc)
list(FILTER sql_sources EXCLUDE REGEX "/sql_history[a-z_]*\\.cc$")
file(GLOB bench_sources CONFIGURE_DEPENDS bench/*.cc)
list(REMOVE_ITEM library_sources ${test_sources} ${cluster_sources} ${sql_sources} ${bench_sources}
     ${CMAKE_CURRENT_SOURCE_DIR}/main.cc)

add_library(quorate_simulated_cluster STATIC ${cluster_sources})
target_include_directories(quorate_simulated_cluster PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(quorate_simulated_cluster PUBLIC quorate_storage quorate_txn)

add_library(quorate_simulation STATIC ${library_sources})
target_include_directories(quorate_simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(quorate_simulation PUBLIC quorate_simulated_cluster)

add_executable(quorate_simulator main.cc ${sql_sources})
target_link_libraries(quorate_simulator PRIVATE quorate_simulation quorate_sql_test_support
                      CLI11::CLI11)
add_test(NAME Simulator.QuickSeeds COMMAND quorate_simulator --seeds 200 --jobs 4)
add_test(NAME Simulator.SqlSeeds COMMAND quorate_simulator --sql --seeds 40 --jobs 2)
add_test(NAME Simulator.LockSeeds COMMAND quorate_simulator --locks --seeds 40 --jobs 2)
add_test(NAME Simulator.MixedSeeds COMMAND quorate_simulator --mixed --seeds 40 --jobs 2)
add_test(NAME Simulator.FeedSeeds COMMAND quorate_simulator --feed --seeds 120 --jobs 2)
add_test(NAME Simulator.ChainSeeds COMMAND quorate_simulator --chains --seeds 40 --jobs 2)
add_test(NAME Simulator.WaitSeeds COMMAND quorate_simulator --waits --seeds 40 --jobs 2)
# COST starts them early, because they are the longest tests under the sanitizers.
set_tests_properties(Simulator.QuickSeeds Simulator.SqlSeeds Simulator.LockSeeds
                     Simulator.MixedSeeds Simulator.FeedSeeds Simulator.ChainSeeds
                     Simulator.WaitSeeds
                     PROPERTIES LABELS simulation PROCESSORS 2 COST 900)
set_tests_properties(Simulator.QuickSeeds PROPERTIES PROCESSORS 4)

add_executable(quorate_simulated_bench ${bench_sources})
target_link_libraries(quorate_simulated_bench PRIVATE quorate_cli quorate_sql_test_support)
add_test(NAME SimulatedBench.RunsAMix
         COMMAND quorate_simulated_bench --mix hot-rows --clients 12 --rate 200 --warmup 0 --seconds 1)
set_tests_properties(SimulatedBench.RunsAMix PROPERTIES LABELS simulation)

add_executable(simulation_test ${test_sources})
add_dependencies(simulation_test quorate_simulator)
target_compile_definitions(simulation_test PRIVATE SIMULATOR_PATH="$<TARGET_FILE:quorate_simulator>")
target_link_libraries(simulation_test PRIVATE quorate_simulation quorate_sql_test_support
                      GTest::gmock_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS simulation)

add_test(NAME Mutations.MatchTheSource
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/mutations/run_mutations.py --dry-run)
set_tests_properties(Mutations.MatchTheSource PROPERTIES LABELS simulation)
