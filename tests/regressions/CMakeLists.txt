# Registers a script on harness.py as the test <label>.<name of the script>.
function(add_reproduction_test script label)
  get_filename_component(name ${script} NAME_WE)
  # Debian's interpreter, because the drivers are Debian packages.
  add_test(NAME ${label}.${name}
           COMMAND /usr/bin/python3 -B ${script} --quorate $<TARGET_FILE:quorate>
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(${label}.${name} PROPERTIES LABELS "${label};extended" PROCESSORS 2
                       SKIP_REGULAR_EXPRESSION "(^|\n)SKIPPED: "
                       TIMEOUT 600 ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/regressions)
endfunction()

file(GLOB scripts CONFIGURE_DEPENDS *.py)
list(FILTER scripts EXCLUDE REGEX "/harness\\.py$")
foreach(script IN LISTS scripts)
  add_reproduction_test(${script} regression)
endforeach()
# It waits for a timeout of 2 minutes, so it starts first.
set_tests_properties(regression.vanished_client_keeps_locks PROPERTIES PROCESSORS 1 COST 1000)
# Debian has no S3 server, and micromamba may be absent on a developer's machine.
if(NOT DEFINED ENV{CI})
  set_tests_properties(regression.s3_repository_restores_every_commit
    PROPERTIES SKIP_REGULAR_EXPRESSION "SeaweedFS is not installed")
endif()
