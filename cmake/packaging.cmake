install(TARGETS quorate COMPONENT runtime)
install(DIRECTORY docs/ DESTINATION share/doc/quorate COMPONENT runtime)
install(DIRECTORY packaging/monitoring DESTINATION share/quorate COMPONENT runtime)

# These hold absolute paths, so they belong to the Debian package only.
install(FILES packaging/quorate-storage@.service packaging/quorate-writer@.service
              packaging/quorate-archive.service
        DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Quorate maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "multi-writer SQL database with the PostgreSQL protocol")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Contains the writer, the storage node and the cluster tools.")
set(CPACK_COMPONENTS_ALL runtime service)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, tzdata")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
include(CPack)
