# Each script shows one of the known issues of README.md, and is an expected failure.
# Once its bug is fixed, the script moves to tests/regressions.
file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script IN LISTS scripts)
  add_reproduction_test(${script} expected_failure)
  get_filename_component(name ${script} NAME_WE)
  set_tests_properties(expected_failure.${name} PROPERTIES PASS_REGULAR_EXPRESSION "(^|\n)BUG: ")
  # A script that says so need not show its bug in every run. Such a run counts as skipped.
  file(STRINGS ${script} timing_marker REGEX "Depends on timing")
  if(timing_marker)
    set_tests_properties(expected_failure.${name}
      PROPERTIES SKIP_REGULAR_EXPRESSION "(^|\n)(PASS\n|SKIPPED: )")
  endif()
endforeach()
