#include <gtest/gtest.h>

#include "sql/catalog/catalog.h"

namespace quorate {
namespace {

TEST(CatalogRepairTest, ArrayColumnWithTheDomainOfItsElementsGetsTheArrayOfThatDomain) {
  constexpr ObjectId kTableId = kFirstUserObjectId;
  constexpr ObjectId kScalarDomainId = kTableId + 1;
  constexpr ObjectId kListDomainId = kTableId + 2;
  const TypeId scalar_domain = make_user_type(UserTypeKind::kDomain, kScalarDomainId);
  const TypeId list_domain = make_user_type(UserTypeKind::kDomain, kListDomainId);
  const auto make_object = [](auto schema) {
    return std::make_shared<const CatalogObject>(std::move(schema));
  };
  const SystemObjects system_objects;

  const Catalog catalog(
      system_objects,
      {{kTableId,
        make_object(TableSchema{
            .id = kTableId,
            .name = "lists",
            .columns = {{.name = "damaged", .type = {TypeId::kTextArray, kNoTypmod, scalar_domain}},
                        {.name = "intact",
                         .type = {TypeId::kTextArray, kNoTypmod, list_domain}}}})},
       {kScalarDomainId, make_object(TypeSchema{.id = kScalarDomainId,
                                                .name = "code",
                                                .type = scalar_domain,
                                                .base_type = {TypeId::kText}})},
       {kListDomainId, make_object(TypeSchema{.id = kListDomainId,
                                              .name = "codes",
                                              .type = list_domain,
                                              .base_type = {TypeId::kTextArray}})}});

  const std::vector<ColumnSchema>& columns = catalog.find_object<TableSchema>(kTableId)->columns;
  EXPECT_EQ(columns[0].type.domain, find_array_type(scalar_domain).value());
  EXPECT_EQ(columns[1].type.domain, list_domain);
}

}  // namespace
}  // namespace quorate
