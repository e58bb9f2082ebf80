// Extensions of the freight workload for databases of terabytes.

#include <absl/strings/str_cat.h>

#include <array>

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

constexpr auto kGivenNames = std::to_array<absl::string_view>(
    {"Anna", "Bram", "Chiara", "Dariusz", "Elodie", "Femke", "Giorgio", "Hannah", "Ines", "Joris",
     "Katarzyna", "Lukas", "Marta", "Nuno", "Olivier", "Pieter"});
constexpr auto kFamilyNames = std::to_array<absl::string_view>(
    {"Almeida", "Bakker", "Colombo", "Dubois", "Esposito", "Fischer", "Garnier", "Hoffmann",
     "Janssens", "Kowalski", "Lefebvre", "Meijer", "Nowak", "Oliveira", "Peeters", "Schneider"});
constexpr auto kStreets = std::to_array<absl::string_view>(
    {"Harbour Street", "Station Road", "Industrial Park", "Market Square", "Mill Lane",
     "Canal Side", "Church Avenue", "Orchard Close", "Airport Boulevard", "Castle Hill",
     "University Way"});
constexpr auto kCities = std::to_array<absl::string_view>(
    {"Rotterdam, NL", "Hamburg, DE", "Antwerp, BE", "Lyon, FR", "Milano, IT", "Gdansk, PL",
     "Porto, PT", "Utrecht, NL", "Leipzig, DE", "Nantes, FR", "Bologna, IT", "Wroclaw, PL",
     "Ghent, BE"});
constexpr auto kServices = std::to_array<absl::string_view>({"standard", "express", "economy"});
constexpr auto kContents = std::to_array<absl::string_view>(
    {"clothing and footwear", "consumer electronics", "books and printed matter",
     "machine spare parts", "household goods", "medical supplies", "toys and games"});
constexpr auto kInstructions = std::to_array<absl::string_view>(
    {"Leave with a neighbour if nobody answers the door",
     "Deliver to the goods entrance on weekdays before 16:00",
     "Call the recipient thirty minutes before arrival",
     "Take to the nearest parcel locker after one failed attempt"});

// Draws the texts of one shipment from a small vocabulary and random numbers.
class TextGenerator {
 public:
  explicit TextGenerator(std::int64_t seed) : state_(seed) {}

  std::string generate_address() {
    std::string text = absl::StrCat(draw_word(kGivenNames), " ");
    absl::StrAppend(&text, draw_word(kFamilyNames), ", ");
    absl::StrAppend(&text, 1 + draw_number(400), " ");
    absl::StrAppend(&text, draw_word(kStreets), ", ");
    absl::StrAppend(&text, 10'000 + draw_number(90'000), " ");
    absl::StrAppend(&text, draw_word(kCities), ", +31 ");
    absl::StrAppend(&text, 600'000'000 + draw_number(100'000'000));
    return text;
  }

  std::string generate_details() {
    std::string text = absl::StrCat(R"({"service": ")", draw_word(kServices));
    absl::StrAppend(&text, R"(", "contents": ")", draw_word(kContents));
    absl::StrAppend(&text, R"(", "weight_grams": )", 50 * (1 + draw_number(600)));
    absl::StrAppend(&text, R"(, "declared_value": )", 5 + draw_number(500));
    absl::StrAppend(&text, R"(, "currency": "EUR", "signature_required": false, "insured": true, )",
                    R"("notification": "email", "customer_reference": "PO-)",
                    draw_number(10'000'000));
    absl::StrAppend(&text, R"(", "delivery_instructions": ")", draw_word(kInstructions), R"("})");
    return text;
  }

 private:
  std::uint64_t draw_number(std::uint64_t limit) {
    state_ = scramble_bits(state_);
    return (static_cast<std::uint64_t>(state_) >> 32U) * limit >> 32U;
  }

  absl::string_view draw_word(const auto& words) { return words.at(draw_number(words.size())); }

  std::int64_t state_;
};

std::string format_shipment(std::int64_t row_index, const Variables& row) {
  TextGenerator generator(row.tracking_code);
  const std::string recipient = generator.generate_address();
  const std::string sender = generator.generate_address();
  return absl::StrCat(format_shipment_prefix(row_index, row), "\t", recipient, "\t", sender, "\t",
                      generator.generate_details(), "\n");
}

Workload define_realistic_rows() {
  TextGenerator generator(1);
  return {
      .description = "shipments with addresses and a document, which compress as real ones do",
      .schema = {fmt::format("ALTER TABLE shipments ADD sender varchar(200) NOT NULL DEFAULT '{}'",
                             generator.generate_address()),
                 fmt::format("ALTER TABLE shipments ADD details text NOT NULL DEFAULT '{}'",
                             generator.generate_details())},
      .tables = {{.table_name = "shipments",
                  .row_count_per_scale = kShipmentsPerScale,
                  .format_row = format_shipment}}};
}

// The labels of all regions divide the 64-bit numbers evenly, so bookings insert into every leaf.
std::string format_sorted_label(std::int64_t row_index, const Variables& row) {
  const std::uint64_t spacing = UINT64_MAX / (row.region_count * row.shipment_count);
  const std::uint64_t offset = (row.region_id * row.shipment_count + row_index) * spacing +
                               static_cast<std::uint64_t>(row.tracking_code) % (spacing / 2);
  auto code = static_cast<std::int64_t>(offset + (std::uint64_t{1} << 63U));
  // A booking scrambles a positive request_id.
  while (unscramble_bits(code) >= 0) {
    ++code;
  }
  return fmt::format("{}\t{}\t{}\n", row.region_id, row_index, code);
}

Workload define_sorted_labels() {
  return {.description = "loads the random keys of random-index in ascending order",
          .tables = {{.table_name = "labels",
                      .row_count_per_scale = kShipmentsPerScale,
                      .format_row = format_sorted_label}}};
}

}  // namespace

std::map<std::string, Workload> define_large_freight_features() {
  return {{"realistic-rows", define_realistic_rows()}, {"sorted-labels", define_sorted_labels()}};
}

}  // namespace quorate::bench
