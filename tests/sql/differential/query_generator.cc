#include "tests/sql/differential/query_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace quorate {
namespace {

const std::vector<std::string> kTableNames{"single_key", "double_key", "keyless"};
const std::vector<std::string> kColumnNames{"a", "b", "c"};
const std::vector<std::string> kComparisons{"=", "=", "=", "<", "<=", ">", ">=", "<>"};
constexpr int kMaxValue = 7;

std::string generate_list(int count, const std::function<std::string()>& generate_element,
                          std::string_view separator = ", ") {
  std::vector<std::string> elements(count);
  std::ranges::generate(elements, generate_element);
  return fmt::to_string(fmt::join(elements, separator));
}

std::vector<std::string> concatenate(std::vector<std::string> left,
                                     const std::vector<std::string>& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

}  // namespace

int QueryGenerator::choose_number(int minimum, int maximum) {
  return minimum + static_cast<int>(random_() % (maximum - minimum + 1));
}

bool QueryGenerator::is_chosen(int percent) {
  return choose_number(0, 99) < percent;
}

std::string QueryGenerator::choose_string(const std::vector<std::string>& options) {
  return options[random_() % options.size()];
}

std::string QueryGenerator::generate_constant() {
  if (is_chosen(10)) return "NULL::integer";
  return fmt::format("{}{}", choose_number(0, kMaxValue), is_chosen(15) ? "::bigint" : "");
}

std::vector<std::string> QueryGenerator::generate_setup() {
  std::vector<std::string> statements{
      "CREATE TABLE single_key (a integer PRIMARY KEY, b bigint, c smallint)",
      "CREATE TABLE double_key (a smallint, b integer, c integer, PRIMARY KEY (a, b))",
      "CREATE TABLE keyless (a integer, b integer, c bigint)"};
  const auto generate_key = [&] {
    return fmt::format("{} {} {}", choose_string(kColumnNames), choose_string({"", "", "DESC"}),
                       choose_string({"", "", "NULLS FIRST", "NULLS LAST"}));
  };
  const auto generate_row = [&] {
    return fmt::format("({}, {}, {})", choose_number(0, kMaxValue), choose_number(0, kMaxValue),
                       generate_constant());
  };
  for (const std::string& table : kTableNames) {
    for (int count = choose_number(0, 3); count > 0; --count) {
      statements.push_back(fmt::format("CREATE INDEX ON {} ({})", table,
                                       generate_list(choose_number(1, 2), generate_key)));
    }
    statements.push_back(fmt::format("INSERT INTO {} VALUES {} ON CONFLICT DO NOTHING", table,
                                     generate_list(10, generate_row)));
  }
  statements.emplace_back(
      "INSERT INTO keyless VALUES (NULL, 1, 1), (1, NULL, 1), (NULL, NULL, NULL)");
  return statements;
}

std::string QueryGenerator::generate_value(const Columns& columns, int depth) {
  if (depth <= 0 || is_chosen(65)) {
    return is_chosen(90) ? choose_string(columns) : generate_constant();
  }
  const std::string left = generate_value(columns, depth - 1);
  const std::string right = generate_value(columns, depth - 1);
  switch (choose_number(0, 4)) {
    case 0:
      return fmt::format("({} {} {})", left, choose_string({"+", "-"}), right);
    case 1:
      return fmt::format("{}({}, {})", choose_string({"coalesce", "nullif", "greatest", "least"}),
                         left, right);
    case 2:
      return fmt::format("CASE WHEN {} THEN {} ELSE {} END", generate_condition(columns, depth - 1),
                         left, right);
    case 3:
      return fmt::format("CASE {} WHEN {} THEN 1 ELSE 0 END", left, right);
    default:
      return fmt::format("({} ORDER BY 1 LIMIT 1)", generate_select(columns, 1, depth - 1));
  }
}

std::string QueryGenerator::generate_simple_condition(const Columns& columns, int depth) {
  const std::string value = generate_value(columns, depth);
  const std::string negation = is_chosen(20) ? "NOT" : "";
  const auto generate_operand = [&] {
    return is_chosen(60) ? generate_constant() : generate_value(columns, depth);
  };
  switch (choose_number(0, 9)) {
    case 0:
      return fmt::format("{} IS {} NULL", value, is_chosen(60) ? "NOT" : "");
    case 1:
      return fmt::format("{} {} IN ({})", value, negation,
                         generate_list(choose_number(1, 4), generate_operand));
    case 2:
      return fmt::format("{} {} BETWEEN {}", value, negation,
                         generate_list(2, generate_operand, " AND "));
    case 3:
      return fmt::format("{} IS {} DISTINCT FROM {}", value, negation, generate_operand());
    case 5:
      return fmt::format("({}, {}) {} IN ({})", value, choose_string(columns), negation,
                         generate_list(3, [&] {
                           return "(" + generate_list(2, [&] { return generate_constant(); }) + ")";
                         }));
    case 4:
      return fmt::format("({}, {}) {} ({})", value, choose_string(columns),
                         choose_string(kComparisons), generate_list(2, generate_operand));
    default:
      return fmt::format("{} {} {}", value, choose_string(kComparisons), generate_operand());
  }
}

std::string QueryGenerator::generate_subquery_condition(const Columns& columns, int depth) {
  const Columns outer = is_chosen(70) ? columns : Columns();
  const std::string negation = is_chosen(30) ? "NOT" : "";
  switch (choose_number(0, 4)) {
    case 0:
      return fmt::format("{} {} IN ({})", choose_string(columns), negation,
                         generate_ordered_query(outer, 1, depth));
    case 1:
      return fmt::format("({}, {}) {} IN ({})", choose_string(columns), choose_string(columns),
                         negation, generate_select(outer, 2, depth));
    case 2:
      return fmt::format("{} {} {} ({})", choose_string(columns), choose_string(kComparisons),
                         choose_string({"ANY", "ALL"}), generate_select(outer, 1, depth));
    default:
      return fmt::format("{} EXISTS ({})", negation, generate_select(columns, 1, depth));
  }
}

std::string QueryGenerator::generate_condition(const Columns& columns, int depth) {
  if (depth <= 0 || is_chosen(60)) return generate_simple_condition(columns, depth - 1);
  if (is_chosen(50)) return generate_subquery_condition(columns, depth - 1);
  return fmt::format("{}({} {} {})", is_chosen(25) ? "NOT " : "",
                     generate_condition(columns, depth - 1), choose_string({"AND", "OR", "OR"}),
                     generate_condition(columns, depth - 1));
}

std::string QueryGenerator::generate_aggregate(const Columns& local_columns) {
  if (is_chosen(20)) return "count(*)";
  if (is_chosen(8)) {
    return fmt::format("{} WITHIN GROUP (ORDER BY {}{})::bigint",
                       choose_string({"mode()", "percentile_disc(0.3)", "percentile_cont(0.75)"}),
                       choose_string(local_columns), choose_string({"", " DESC"}));
  }
  return fmt::format(
      "{}({}{}){}::bigint", choose_string({"count", "sum", "min", "max", "min", "max"}),
      is_chosen(15) ? "DISTINCT " : "", choose_string(local_columns),
      is_chosen(15) ? " FILTER (WHERE " + choose_string(local_columns) + " > 2)" : "");
}

std::string QueryGenerator::generate_where(const Columns& columns, int depth) {
  if (is_chosen(25)) return "";
  return " WHERE " +
         generate_list(
             is_chosen(70) ? 1 : 2, [&] { return generate_condition(columns, depth); }, " AND ");
}

std::string QueryGenerator::generate_table(const Columns& outer, int depth, Columns& columns) {
  const std::string alias = fmt::format("t{}", next_alias_++);
  const std::string source = depth > 0 && is_chosen(25)
                                 ? "LATERAL (" + generate_ordered_query(outer, 3, depth - 1) + ")"
                                 : choose_string(table_names_);
  for (const std::string& name : kColumnNames) {
    columns.push_back(fmt::format("{}.{}", alias, name));
  }
  return fmt::format("{} {} (a, b, c)", source, alias);
}

std::string QueryGenerator::generate_from(const Columns& outer, int depth, Columns& columns) {
  std::string text = generate_table(outer, depth, columns);
  for (int count = 0; count < depth && is_chosen(40); ++count) {
    const std::string kind = choose_string({"INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"});
    const bool is_lateral = (kind == "INNER" || kind == "LEFT") && is_chosen(50);
    Columns right_columns;
    std::string right =
        generate_table(is_lateral ? concatenate(outer, columns) : outer, depth, right_columns);
    if (is_chosen(15)) {
      Columns nested_columns;
      const std::string nested = generate_table({}, 0, nested_columns);
      right = fmt::format("({} {} JOIN {} ON {} = {})", right, choose_string({"", "LEFT"}), nested,
                          choose_string(right_columns), choose_string(nested_columns));
      right_columns = concatenate(right_columns, nested_columns);
    }
    text += fmt::format(" {} JOIN {} ON {} {} {}", kind, right, choose_string(columns),
                        kind == "FULL" || is_chosen(80) ? "=" : "<", choose_string(right_columns));
    columns = concatenate(columns, right_columns);
    if (is_chosen(30)) text += " AND " + generate_condition(concatenate(columns, outer), depth - 1);
  }
  return text;
}

std::string QueryGenerator::generate_select(const Columns& outer, int column_count, int depth) {
  Columns local;
  const std::string from = generate_from(outer, depth, local);
  const Columns columns = concatenate(local, outer);
  const std::string where = generate_where(columns, depth);
  const std::string distinct = is_chosen(15) ? "DISTINCT " : "";
  if (is_chosen(70)) {
    const auto generate_item = [&] {
      if (is_chosen(96)) return generate_value(is_chosen(80) ? local : columns, depth);
      return fmt::format("{} OVER (PARTITION BY {} ORDER BY {})",
                         choose_string({"rank()", "count(*)", "max(" + choose_string(local) + ")"}),
                         choose_string(local), choose_string(local));
    };
    return fmt::format("SELECT {}{} FROM {}{}", distinct,
                       generate_list(column_count, generate_item), from, where);
  }
  Columns keys(choose_number(0, 2));
  std::ranges::generate(keys, [&] { return choose_string(local); });
  std::string grouping = fmt::to_string(fmt::join(keys, ", "));
  const bool has_sets = !keys.empty() && is_chosen(25);
  if (has_sets) {
    grouping = fmt::format("{} ({})", choose_string({"ROLLUP", "CUBE", "GROUPING SETS"}), grouping);
  }
  const auto generate_item = [&] {
    if (has_sets && is_chosen(15)) return fmt::format("GROUPING({})", choose_string(keys));
    // A subquery cannot read a key of a grouping set.
    return keys.empty() || is_chosen(40) ? generate_aggregate(local)
                                         : generate_value(keys, has_sets ? 0 : depth - 1);
  };
  const std::string text = fmt::format("SELECT {}{} FROM {}{}{}{}{}", distinct,
                                       generate_list(column_count, generate_item), from, where,
                                       keys.empty() ? "" : " GROUP BY ", grouping,
                                       is_chosen(25) ? " HAVING " + generate_item() + " > 1" : "");
  // PostgreSQL 15 omits the sort of a key that WHERE makes constant, though a set makes it NULL.
  return has_sets ? fmt::format("SELECT * FROM ({} OFFSET 0) grouped", text) : text;
}

// A LIMIT comes with an order on all columns, so that it selects the same rows everywhere.
std::string QueryGenerator::generate_ordered_query(const Columns& outer, int column_count,
                                                   int depth) {
  std::string text = generate_select(outer, column_count, depth);
  if (is_chosen(12)) {
    text +=
        fmt::format(" {} {} {}", choose_string({"UNION", "UNION", "INTERSECT", "EXCEPT"}),
                    choose_string({"", "ALL"}), generate_select(outer, column_count, depth - 1));
  }
  if (is_chosen(55)) return text;
  const std::string usual_direction = choose_string({"", " DESC"});
  int position = choose_number(1, column_count);
  text +=
      " ORDER BY " + generate_list(column_count, [&] {
        position = position % column_count + 1;
        return std::to_string(position) +
               (is_chosen(75) ? usual_direction
                              : choose_string({"", " DESC", " NULLS FIRST", " DESC NULLS LAST"}));
      });
  if (is_chosen(60)) text += fmt::format(" LIMIT {}", choose_number(0, 6));
  if (is_chosen(20)) text += fmt::format(" OFFSET {}", choose_number(0, 3));
  return text;
}

std::string QueryGenerator::generate_search_condition(int depth) {
  const auto generate_column = [&] { return "t." + choose_string(kColumnNames); };
  const auto generate_operand = [&] { return generate_constant(); };
  const auto generate_inner = [&] {
    return fmt::format("{} s WHERE s.{} {} {}", choose_string(kTableNames),
                       choose_string(kColumnNames), choose_string(kComparisons),
                       generate_constant());
  };
  const int width = choose_number(2, 3);
  switch (choose_number(0, depth > 0 ? 8 : 6)) {
    case 0:
      return fmt::format("{} IS {} NULL", generate_column(), is_chosen(30) ? "NOT" : "");
    case 1:
      return fmt::format(
          "({}) {} ({})",
          is_chosen(50) && width == 2 ? "t.a, t.b" : generate_list(width, generate_column),
          choose_string({"<", "<=", ">", ">="}), generate_list(width, generate_operand));
    case 2:
      return is_chosen(50)
                 ? fmt::format("{} IN (SELECT s.a FROM {})", generate_column(), generate_inner())
                 : fmt::format("({}) IN (SELECT s.a, s.b FROM {})",
                               generate_list(2, generate_column), generate_inner());
    case 3:
      return fmt::format("EXISTS (SELECT FROM {} AND s.{} = {})", generate_inner(),
                         choose_string(kColumnNames), generate_column());
    case 7:
    case 8:
      return fmt::format("({})", generate_list(
                                     width,
                                     [&] {
                                       return generate_list(
                                           choose_number(1, 2),
                                           [&] { return generate_search_condition(depth - 1); },
                                           " AND ");
                                     },
                                     " OR "));
    default:
      return fmt::format("{} {} {}", generate_column(), choose_string(kComparisons),
                         generate_constant());
  }
}

std::string QueryGenerator::generate_search() {
  const std::string condition =
      generate_list(is_chosen(70) ? 1 : 2, [&] { return generate_search_condition(1); }, " AND ");
  std::string text =
      fmt::format("SELECT * FROM {} t WHERE {}", choose_string(kTableNames), condition);
  if (is_chosen(50)) return text;
  return fmt::format("{} ORDER BY {} {}, a, b, c LIMIT {}", text, choose_string(kColumnNames),
                     choose_string({"", "DESC"}), choose_number(1, 5));
}

std::string QueryGenerator::generate_query() {
  if (is_chosen(30)) return generate_search();
  next_alias_ = 0;
  table_names_ = kTableNames;
  std::string with;
  if (is_chosen(15)) {
    with = fmt::format("WITH common AS ({}) ", generate_ordered_query({}, 3, 1));
    table_names_.insert(table_names_.end(), 2, "common");
  }
  const int column_count = choose_number(1, 3);
  return with + generate_ordered_query({}, column_count, choose_number(0, 3));
}

std::string QueryGenerator::generate_modification() {
  next_alias_ = 0;
  table_names_ = kTableNames;
  const std::string table = choose_string(kTableNames);
  const Columns columns{"target.a", "target.b", "target.c"};
  const std::string value = fmt::format("{} % {}", generate_value(columns, 2), kMaxValue);
  switch (choose_number(0, 4)) {
    case 0:
      return fmt::format("DELETE FROM {} target WHERE c = {} AND {} RETURNING *", table,
                         generate_constant(), generate_condition(columns, 2));
    case 1:
      // The keys are distinct, so neither the order of the rows nor that of the writes matters.
      return fmt::format(
          "INSERT INTO {} AS target SELECT a, max(b), min(c) FROM {} WHERE a >= {} AND b >= 0 "
          "GROUP BY a {} RETURNING *",
          table, choose_string(kTableNames), choose_number(kMaxValue - 2, kMaxValue),
          table == "keyless" ? ""
                             : fmt::format("ON CONFLICT ON CONSTRAINT {}_pkey DO UPDATE SET c = {}",
                                           table, value));
    default:
      return fmt::format("UPDATE {} target SET {} = {}{} RETURNING *", table,
                         table == "keyless" ? choose_string(kColumnNames) : "c", value,
                         generate_where(columns, 2));
  }
}

}  // namespace quorate
