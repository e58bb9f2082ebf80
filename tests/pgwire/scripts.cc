#include "tests/pgwire/scripts.h"

#include "tests/pgwire/wire_messages.h"

namespace quorate::pgwire {

std::vector<std::string> list_query_scripts() {
  const std::string parse_all = encode_parse("", "SELECT id FROM parcels ORDER BY id");
  const std::string parse_one = encode_parse("", "SELECT * FROM parcels WHERE id = $1");
  const std::string insert = encode_statement("INSERT INTO parcels VALUES (4)");
  const std::string failure = encode_statement("INSERT INTO parcels VALUES (1)");
  const std::string begin = encode_query("BEGIN");
  const std::string run_portal = encode_describe('P') + encode_execute() + kSync;
  return {
      encode_query(""),
      encode_query("; -- nothing"),
      encode_query("SELECT 1; SELECT 'a', NULL::int"),
      encode_query("INSERT INTO parcels VALUES (4); INSERT INTO parcels VALUES (1); SELECT 1"),
      encode_query("SELECT '\xFF'"),
      encode_query("SET application_name = 'scanner'") + encode_query("RESET application_name"),
      encode_message('Q', "SELECT 1"),
      begin + encode_query("SELEC") + encode_query("SELECT 1") + encode_query("COMMIT"),
      kSync + kSync + kFlush,
      encode_parse("", "") + encode_describe('S') + encode_bind() + run_portal,
      encode_parse("", "SELECT 1; SELECT 2") + kSync,
      parse_one + encode_describe('S') + kFlush + kSync,
      parse_one + encode_bind({.parameters = {"1"}}) + run_portal,
      parse_one + encode_bind({.parameters = {std::nullopt}}) + run_portal,
      parse_one + encode_bind({.parameters = {"one"}}) + run_portal,
      parse_one + encode_bind() + run_portal,
      parse_one +
          encode_bind(
              {.parameters = {encode_int32(1)}, .parameter_formats = {1}, .result_formats = {1}}) +
          run_portal,
      parse_one + encode_bind({.parameters = {"1"}, .result_formats = {1, 0, 1}}) + run_portal,
      parse_one + encode_bind({.parameters = {"1"}, .result_formats = {1, 0}}) + run_portal,
      parse_one + encode_bind({.parameters = {"1"}, .parameter_formats = {0, 0}}) + run_portal,
      parse_one + encode_bind({.parameters = {"1"}, .parameter_formats = {2}}) + run_portal,
      parse_one + encode_bind({.parameters = {"12345"}, .parameter_formats = {1}}) + run_portal,
      encode_parse("", "SELECT $1, $2::text", {20}) + encode_describe('S') + kSync,
      parse_all + encode_bind() + encode_execute("", 2) + encode_execute("", 2) +
          encode_execute("", 2) + kSync,
      parse_all + encode_bind() + encode_execute("", 3) + encode_execute("", 3) + kSync,
      parse_all + encode_bind() + encode_execute("", 1) + kSync + encode_execute() + kSync,
      begin + parse_all + encode_bind({.portal = "p"}) + encode_execute("p", 1) + kSync +
          encode_query("SELECT 1") + encode_execute("p", 1) + encode_close('P', "p") +
          encode_execute("p") + kSync,
      encode_parse("twice", "SELECT 1") + encode_parse("twice", "SELECT 2") + kSync +
          encode_close('S', "twice") + encode_close('S', "twice") + encode_describe('S', "twice") +
          kSync,
      encode_bind({.statement = "missing"}) + encode_execute() + kSync,
      encode_describe('X') + kSync + encode_close('X') + kSync,
      insert + failure + insert + encode_query("SELECT 1") + kSync,
      insert + kSync + failure + kSync,
      insert + kFlush + failure + kFlush + insert + kSync,
      insert + encode_query("TABLE missing"),
      insert + encode_message('E', "") + kSync,
      encode_statement("BEGIN") + insert + kSync + encode_statement("COMMIT") + failure + kSync,
      encode_message('d', "stray") + kCopyDone + encode_message('f', encode_string("stray")),
  };
}

std::vector<std::string> list_copy_scripts() {
  const std::string copy_in = "COPY parcels FROM STDIN";
  const std::string row = encode_message('d', "4\tb\t1\n");
  const std::string binary_header = std::string("PGCOPY\n\377\r\n\0", 11) + std::string(8, '\0');
  const std::string binary_row = encode_int16(1) + encode_int32(4) + encode_int32(7);
  std::vector<std::string> scripts = {
      encode_copy_in(copy_in, ""),
      encode_copy_in(copy_in, "4\t\\N\t1.005\n5\t\\101\\x42\\q\t\\N\n\\.\n"),
      encode_copy_in(copy_in, "4\tb\t1\r\n5\tc\t2"),
      encode_copy_in(copy_in, "4\tb\t1\n5\tc\t2\r\n"),
      encode_copy_in(copy_in, "4\ttoo long a label\t1\n"),
      encode_copy_in(copy_in, "4\tb\t-1\n"),
      encode_copy_in(copy_in, "4\tb\n"),
      encode_copy_in(copy_in, "4\tb\t1\t\n"),
      encode_copy_in(copy_in, "4\t\xFF\t1\n"),
      encode_copy_in(copy_in + " (FREEZE off) WHERE id > 4", "4\tb\t1\n5\tc\t2\n"),
      // The condition can read defaults, and a skipped row evaluates them too.
      encode_query("BEGIN; CREATE TABLE numbered (number serial, id int)") +
          encode_copy_in("COPY numbered (id) FROM STDIN WHERE id > 4 AND number <> 3",
                         "4\n5\n6\n7\n") +
          encode_query("TABLE numbered; ROLLBACK"),
      encode_copy_in(copy_in + " (ENCODING 'WIN1252')", "4\t\x80\xE4\t1\n"),
      encode_copy_in(copy_in + " CSV HEADER", "x\n4,\"\",\n5,,1\n"),
      encode_copy_in(copy_in + " (FORMAT csv, HEADER match)", "id,label,weight\n4,b,1\n"),
      encode_copy_in(copy_in + " (FORMAT csv, HEADER match)", "id,weight,label\n4,1,1\n"),
      encode_copy_in(copy_in + " (FORMAT csv, FORCE_NULL (label))", "4,\"\",1\n"),
      encode_copy_in(copy_in + " (FORMAT csv, FORCE_NOT_NULL (label))", "4,,1\n"),
      encode_copy_in("COPY parcels (weight, id) FROM STDIN (DELIMITER ';', NULL '-')", "-;4\n"),
      encode_copy_in("COPY parcels (id) FROM STDIN BINARY",
                     binary_header + binary_row + encode_int16(-1)),
      encode_copy_in("COPY parcels (id) FROM STDIN BINARY", binary_header + binary_row + "\1\1"),
      encode_copy_in("COPY parcels (id) FROM STDIN BINARY", "4\n"),
      encode_query(copy_in) + row + kFlush + kSync + encode_message('f', encode_string("stop")),
      encode_query("DELETE FROM parcels; " + copy_in + "; SELECT 1") + row + kCopyDone,
      encode_query(copy_in + "; " + copy_in) + row + kCopyDone + row + kCopyDone,
      encode_statement(copy_in) + kSync + row + kCopyDone + kSync,
      encode_statement(copy_in) + row + kCopyDone + kSync,
      encode_statement(copy_in) + kSync + row + row + kCopyDone + kSync,
      encode_statement("COPY parcels TO STDOUT") + encode_describe('P') + kSync,
      encode_query("BEGIN READ ONLY") + encode_copy_in(copy_in, "4\tb\t1\n"),
  };
  for (const char* options :
       {"", "(HEADER)", "CSV HEADER", "BINARY", "(FORMAT csv, FORCE_QUOTE *)",
        "(FORMAT csv, FORCE_QUOTE (id), QUOTE '''', ESCAPE '\\', NULL 'nil')", "(DELIMITER ',')",
        "(FORMAT json)", "(DELIMITER 'ab')", "(DELIMITER 'a')", "(QUOTE '$')", "(HEADER match)",
        "(FORMAT binary, NULL '')", "(FORMAT binary, HEADER)", "(HEADER, HEADER)", "(COLOR red)",
        "(FORMAT csv, DELIMITER '\"')", "(FORMAT csv, FORCE_NULL (id))", "(NULL E'\\t')"}) {
    scripts.push_back(encode_query(std::string("COPY parcels TO STDOUT ") + options));
  }
  for (const char* source :
       {"parcels (label, id)", "parcels (id, id)", "parcels (missing)", "missing",
        "(SELECT id * 2 AS double FROM parcels ORDER BY 1 DESC)", "(SELECT '\\.')",
        "(DELETE FROM parcels WHERE id = 1 RETURNING id)", "(DELETE FROM parcels)"}) {
    scripts.push_back(encode_query(std::string("COPY ") + source + " TO STDOUT CSV HEADER"));
  }
  return scripts;
}

}  // namespace quorate::pgwire
