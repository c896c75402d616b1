package io.lepanto.sql.analyzer.typing;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The functions and operators of PostgreSQL's manual that fail with 0A000 instead of 42883. */
final class UnsupportedFunctions {
  /** Functions of which Lepanto has no overload. */
  private static final Pattern NAMES =
      Pattern.compile(
          """
          (pg|jsonb?|lo|txid|ts|inet|enum|range|brin|gin|unicode|uuid|regexp)_\\w+ | \\w*to_(jsonb?|tsquery|tsvector|xml\\w*)
          | array_(dims|fill|positions|reverse|sample|shuffle|sort) | trim_array
          | a?(sin|cos|tan|cot)d | atan2d | a(sin|cos|tan)h | erfc? | l?gamma | min_scale | random_normal | setseed
          | casefold | convert | crc32c? | normalize | parse_ident | set_bit | string_to_table | unistr
          | to_(ascii|bin|number|oct) | (to_)?reg(class|collation|namespace|oper|operator|proc|procedure|role|type|typemod)
          | current_time | @[?@] | timeofday | date_(add|subtract)
          | uuidv[47] | (int4|int8|num|ts|tstz|date)(multi)?range
          | point | line | lseg | box | path | polygon | circle | (xml|xpath)\\w* | tsquery_phrase | loread | lowrite
          | current_query | hashtext(extended)? | row_security_active
          """,
          Pattern.COMMENTS);

  /** Calls of the missing overloads of other functions, with the catalog names of their types. */
  private static final Pattern CALLS =
      Pattern.compile(
          """
          (!?~~|like_escape|[blr]trim|overlay|reverse)\\(bytea.* | ~[<>]=?~\\(.* | has_\\w+_privilege\\(.*
          | (random|width_bucket)\\(\\w+,\\w+\\) | unnest\\(_\\w+,.* | overlaps\\(.*interval.*
          | generate_series\\(.*,.*,.*,.* | make_interval\\(\\) | \\w+_to_json\\(.*,bool\\) | timezone\\(\\w+,time\\)
          | timezone\\(\\w+\\)
          | pg_\\w+\\(.*
          """,
          Pattern.COMMENTS);

  private UnsupportedFunctions() {}

  static boolean containsName(String name) {
    return NAMES.matcher(name).matches();
  }

  static boolean containsCall(String name, List<DataType> types) {
    return CALLS
        .matcher(
            name
                + types.stream()
                    .map(TypeOids::getCatalogName)
                    .collect(Collectors.joining(",", "(", ")")))
        .matches();
  }
}
