#include "replay/action_file.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "json/json.h"
#include "replay/csv_reader.h"

namespace furrow::replay {
namespace {

BOOST_DEFINE_ENUM_CLASS(ActionKind, place, cancel, replace, cancel_all)

constexpr std::array<std::string_view, 8> kColumnNames{"account", "action",      "order_id",      "market",
                                                       "side",    "price_ticks", "quantity_lots", "time_in_force"};

// Keeps the first error.
class RowParser {
 public:
  explicit RowParser(const CsvReader::Row& row) : row_{row} {}

  template <typename T>
  T read_field(std::string_view name, std::optional<T> default_value = {}) {
    const auto field = row_.find(name);
    if (field == row_.end() || field->second.empty()) {
      if (!default_value) set_error(make_error("{} is missing", name));
      return default_value.value_or(T{});
    }
    std::string text = field->second;
    // Data frame libraries write the integers of a column with empty fields as "12.0".
    if (!std::same_as<T, std::string> && text.ends_with(".0")) text.resize(text.size() - 2);
    const auto value = json::from_json<T>(json::Value(std::is_enum_v<T> ? boost::to_lower_copy(text) : text));
    if (!value) set_error(make_error("{} is \"{:.40}\": {}", name, text, value.error().message));
    return value ? *value : T{};
  }

  exchange::Action read_action() {
    using namespace exchange;
    const auto kind = read_field<ActionKind>("action");
    if (kind == ActionKind::cancel_all) return CancelAll{};
    const auto id = read_field<ClientOrderId>("order_id");
    if (kind == ActionKind::cancel) return CancelOrder{id};
    const auto price = read_field<Price>("price_ticks");
    const auto quantity = read_field<Quantity>("quantity_lots");
    if (kind == ActionKind::replace) return ReplaceOrder{id, price, quantity};
    return PlaceOrder{read_field<MarketId>("market", MarketId{}),
                      read_field<Side>("side"),
                      price,
                      quantity,
                      id,
                      read_field<TimeInForce>("time_in_force", TimeInForce::good_till_cancel)};
  }

  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  void set_error(Error error) {
    if (!error_) error_ = std::move(error);
  }

  const CsvReader::Row& row_;
  std::optional<Error> error_;
};

Result<std::vector<ActionRow>> read_rows(CsvReader& reader) {
  const auto header = reader.read_header();
  if (!header) return header.error();
  for (const std::string& name : *header) {
    if (std::ranges::count(kColumnNames, name) > 0) continue;
    return make_error("unknown column \"{:.40}\": the first row must be a header of {}", name,
                      fmt::join(kColumnNames, ", "));
  }
  std::vector<ActionRow> rows;
  while (true) {
    const auto row = reader.read_row();
    if (!row) return row.error();
    if (row->empty()) break;
    RowParser parser{*row};
    rows.push_back({reader.get_line_number(), parser.read_field<std::string>("account"), parser.read_action()});
    if (parser.get_error()) return *parser.get_error();
  }
  return rows;
}

}  // namespace

Result<std::vector<ActionRow>> read_action_rows(std::istream& input) {
  CsvReader reader{input};
  auto rows = read_rows(reader);
  if (!rows) return make_error("line {}: {}", reader.get_line_number(), rows.error().message);
  if (rows->empty()) return make_error("the file holds no action");
  return rows;
}

}  // namespace furrow::replay
