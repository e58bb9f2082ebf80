#include "sql/catalog/catalog_codec.h"

#include <algorithm>

#include "base/codec.h"

namespace quorate {
namespace {

// Starts a tagged record. It is a padded LEB128 zero, which version 4 never wrote.
constexpr std::string_view kTaggedPrefix("\x80\0", 2);
constexpr std::size_t kEndTag = 0;

// The number of leading fields that version 4 stored of each struct.
template <typename T>
constexpr std::size_t kUntaggedFieldCount = 0;
template <>
constexpr std::size_t kUntaggedFieldCount<Type> = 2;
template <>
constexpr std::size_t kUntaggedFieldCount<ColumnSchema> = 9;
template <>
constexpr std::size_t kUntaggedFieldCount<KeyExpression> = 2;
template <>
constexpr std::size_t kUntaggedFieldCount<IndexColumn> = 4;
template <>
constexpr std::size_t kUntaggedFieldCount<IndexSchema> = 11;
template <>
constexpr std::size_t kUntaggedFieldCount<CheckConstraint> = 4;
template <>
constexpr std::size_t kUntaggedFieldCount<ForeignKey> = 10;
template <>
constexpr std::size_t kUntaggedFieldCount<TableSchema> = 9;
template <>
constexpr std::size_t kUntaggedFieldCount<ViewSchema> = 7;
template <>
constexpr std::size_t kUntaggedFieldCount<TypeSchema> = 4;
template <>
constexpr std::size_t kUntaggedFieldCount<SequenceSchema> = 13;
template <>
constexpr std::size_t kUntaggedFieldCount<ScramVerifier> = 4;
template <>
constexpr std::size_t kUntaggedFieldCount<Grant> = 2;
template <>
constexpr std::size_t kUntaggedFieldCount<RoleSchema> = 6;
template <>
constexpr std::size_t kUntaggedFieldCount<OptionOwner> = 2;
template <>
constexpr std::size_t kUntaggedFieldCount<ObjectOption> = 4;
template <>
constexpr std::size_t kUntaggedFieldCount<NamespaceSchema> = 2;
template <>
constexpr std::size_t kUntaggedFieldCount<StoredProposal> = 5;

template <typename T>
concept Scalar = std::is_scalar_v<T> || ByteString<T>;

template <typename T>
void write_tagged(const T& value, Encoder& encoder);

template <std::size_t kIndex, typename T>
void write_field(const T& value, Encoder& encoder) {
  static const std::string kDefaultEncoding = encode(boost::pfr::get<kIndex>(T()));
  if (encode(boost::pfr::get<kIndex>(value)) == kDefaultEncoding) return;
  encoder.write(kIndex + 1);
  write_tagged(boost::pfr::get<kIndex>(value), encoder);
}

template <typename T>
void write_tagged(const T& value, Encoder& encoder) {
  if constexpr (Scalar<T>) {
    encoder.write(value);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    encoder.write(value.has_value());
    if (value) write_tagged(*value, encoder);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    encoder.write(value.index());
    std::visit([&](const auto& alternative) { write_tagged(alternative, encoder); }, value);
  } else if constexpr (kIsInstanceOf<T, std::vector>) {
    encoder.write(value.size());
    for (const auto& element : value) {
      write_tagged(element, encoder);
    }
  } else {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>(
        [&](auto index) { write_field<index>(value, encoder); });
    encoder.write(kEndTag);
  }
}

// Reads one record of either version.
class RecordDecoder {
 public:
  explicit RecordDecoder(std::string_view encoding)
      : is_tagged_(encoding.starts_with(kTaggedPrefix)),
        decoder_(encoding.substr(is_tagged_ ? kTaggedPrefix.size() : 0)) {}

  template <typename T>
  Result<T> decode_record() {
    T record;
    if (read_value(record) && decoder_.is_at_end()) return record;
    return make_error(ErrorCode::kDataCorrupted,
                      "a catalog record is malformed, or uses a feature of a later release, {} "
                      "bytes before its end",
                      decoder_.get_remainder().size());
  }

 private:
  template <typename T>
  bool read_value(T& value) {
    if constexpr (Scalar<T>) {
      return decoder_.read(value);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      bool is_present = false;
      value.reset();
      return decoder_.read(is_present) && (!is_present || read_value(value.emplace()));
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      return read_alternative(value);
    } else if constexpr (kIsInstanceOf<T, std::vector>) {
      return read_elements(value);
    } else {
      return read_fields(value);
    }
  }

  template <typename... Alternatives>
  bool read_alternative(std::variant<Alternatives...>& value) {
    std::size_t index = 0;
    return decoder_.read(index) && index < sizeof...(Alternatives) &&
           boost::mp11::mp_with_index<sizeof...(Alternatives)>(
               index,
               [&](auto constant) { return this->read_value(value.template emplace<constant>()); });
  }

  template <typename Element>
  bool read_elements(std::vector<Element>& elements) {
    std::size_t size = 0;
    if (!decoder_.read(size) || size > decoder_.get_remainder().size()) return false;
    elements.resize(size);
    return std::ranges::all_of(elements, [&](Element& element) { return read_value(element); });
  }

  // Tags ascend, so one that no field takes is unknown or out of order.
  template <typename T>
  bool read_fields(T& value) {
    std::size_t tag = 0;
    const auto read_tag = [&] {
      if (is_tagged_) return decoder_.read(tag);
      tag = tag < kUntaggedFieldCount<T> ? tag + 1 : kEndTag;
      return true;
    };
    bool is_valid = read_tag();
    boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
      if (is_valid && tag == index + 1) is_valid = this->read_value(field) && read_tag();
    });
    return is_valid && tag == kEndTag;
  }

  bool is_tagged_;
  Decoder decoder_;
};

template <typename T>
std::string encode_record(const T& record) {
  std::string encoding(kTaggedPrefix);
  {
    Encoder encoder(encoding);
    write_tagged(record, encoder);
  }
  return encoding;
}

}  // namespace

std::string encode_catalog_object(const CatalogObject& object) {
  return encode_record(object);
}

Result<CatalogObject> decode_catalog_object(std::string_view encoding) {
  return RecordDecoder(encoding).decode_record<CatalogObject>();
}

std::string encode_published_table(const PublishedTable& table) {
  return encode_record(table);
}

Result<PublishedTable> decode_published_table(std::string_view encoding) {
  return RecordDecoder(encoding).decode_record<PublishedTable>();
}

std::string encode_proposals(const std::vector<StoredProposal>& proposals) {
  return encode_record(proposals);
}

Result<std::vector<StoredProposal>> decode_proposals(std::string_view encoding) {
  return RecordDecoder(encoding).decode_record<std::vector<StoredProposal>>();
}

}  // namespace quorate
