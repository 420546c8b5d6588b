#include "replay/action_file.h"

#include <gmock/gmock.h>

#include <sstream>

namespace furrow::replay {
namespace {

using namespace exchange;

Result<std::vector<ActionRow>> parse_text(const std::string& text) {
  std::istringstream input{text};
  return read_action_rows(input);
}

TEST(ActionFileTest, ReadsEveryAction) {
  const auto rows = parse_text(
      "account,action,order_id,market,side,price_ticks,quantity_lots,time_in_force\n"
      "a,place,1,2,sell,100,5,post_only\nb,replace,1,,,101,6\na,cancel,1\na,cancel_all\n");
  ASSERT_TRUE(rows) << rows.error().message;
  std::vector<Action> actions;
  for (const ActionRow& row : *rows) actions.push_back(row.action);
  EXPECT_EQ(actions, (std::vector<Action>{PlaceOrder{{2}, Side::sell, {100}, {5}, {1}, TimeInForce::post_only},
                                          ReplaceOrder{{1}, {101}, {6}}, CancelOrder{{1}}, CancelAll{}}));
  EXPECT_EQ(rows->at(1).account, "b");
  EXPECT_EQ(rows->at(1).line_number, 3U);
}

TEST(ActionFileTest, ReadsSpreadsheetExport) {
  const auto rows = parse_text(
      "\xEF\xBB\xBF"
      "Action; Order_ID ;account;\r\n;;\r\nCANCEL; 7.0 ;\"a;b\";\r\n\r\n");
  ASSERT_TRUE(rows) << rows.error().message;
  ASSERT_EQ(rows->size(), 1U);
  EXPECT_EQ(rows->at(0).account, "a;b");
  EXPECT_EQ(rows->at(0).action, Action{CancelOrder{{7}}});
}

TEST(ActionFileTest, NamesLineAndCauseOfError) {
  const std::string header = "account,action,order_id,side,price_ticks,quantity_lots\n";
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"", "holds no action"},
           {"account,price\n", "line 1: unknown column \"price\""},
           {"account,Account\n", "line 1: the column \"account\" appears twice"},
           {header + "a,place,1,buy,1.5,2\n", "line 2: price_ticks is \"1.5\""},
           {header + "\na,place,1,,1,2\n", "line 3: side is missing"},
           {header + "a,place,1,buy,1,000,2\n", "line 2: the row has 7 fields"},
           {header + "a,trade,1\n", "line 2: action is \"trade\""},
           {header + "\"a,cancel,1\n", "line 2: a quoted field does not end"}}) {
    const auto rows = parse_text(text);
    ASSERT_FALSE(rows) << text;
    EXPECT_THAT(rows.error().message, testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace furrow::replay
