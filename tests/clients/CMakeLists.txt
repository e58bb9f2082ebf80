# Debian's interpreter, because the drivers are Debian packages.
add_test(NAME PostgresClients
         COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider
                 --basetemp ${CMAKE_CURRENT_BINARY_DIR}/temporary ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(PostgresClients PROPERTIES LABELS "clients;external" PROCESSORS 4 TIMEOUT 900
                     ENVIRONMENT QUORATE_BUILD_DIRECTORY=${CMAKE_BINARY_DIR})
