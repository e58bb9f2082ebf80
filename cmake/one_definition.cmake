# The linker silently merges the inline members of two classes that have one name. This target
# includes every header in one translation unit, where the second definition is a compile error.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/*.h)
list(TRANSFORM headers REPLACE ".+" "#include \"\\0\"\n")
string(JOIN "" includes ${headers})
file(CONFIGURE OUTPUT all_headers.cc CONTENT "${includes}")
add_library(one_definition_check OBJECT ${CMAKE_BINARY_DIR}/all_headers.cc)
target_link_libraries(one_definition_check PRIVATE quorate_cli)
