# Profile-guided optimization (journal/decisions/profile-guided-optimization.md). `make profile` records
# quorate.profdata. A function that has changed since then is compiled as if there were no profile.
set(QUORATE_PROFILE "use" CACHE STRING "none, generate or use")

if(QUORATE_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(QUORATE_PROFILE STREQUAL "use")
  add_compile_options(-fprofile-use=${CMAKE_CURRENT_LIST_DIR}/quorate.profdata -Wno-backend-plugin)
endif()

if(NOT QUORATE_PROFILE STREQUAL "none")
  # Keeps the directory of the checkout out of the names of internal functions.
  add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
endif()
