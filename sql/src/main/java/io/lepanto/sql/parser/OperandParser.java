package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.ArrayConstructor;
import io.lepanto.sql.ast.ValueExpression.ArraySubquery;
import io.lepanto.sql.ast.ValueExpression.BooleanLiteral;
import io.lepanto.sql.ast.ValueExpression.CaseExpression;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.DefaultValue;
import io.lepanto.sql.ast.ValueExpression.Exists;
import io.lepanto.sql.ast.ValueExpression.FieldSelection;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.NullLiteral;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.ParameterMarker;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import io.lepanto.sql.ast.ValueExpression.ScalarSubquery;
import io.lepanto.sql.ast.ValueExpression.StringLiteral;
import io.lepanto.sql.ast.ValueExpression.Subscript;
import io.lepanto.sql.ast.ValueExpression.TypeCast;
import io.lepanto.sql.ast.ValueExpression.WhenClause;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses the expressions that involve no operator precedence: constants, names, CASE and so on. */
final class OperandParser {
  /** Functions that the SQL standard calls without parentheses. */
  private static final Set<String> NILADIC_FUNCTIONS =
      Identifiers.splitWords(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user""");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;
  private final TypeNameParser types;
  private final FunctionCallParser functions;

  OperandParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
    types = new TypeNameParser(tokens);
    functions = new FunctionCallParser(tokens, expressions);
  }

  ValueExpression parseOperand() {
    int position = tokens.getPosition();
    return switch (tokens.peekToken().kind()) {
      case NUMBER -> new NumberLiteral(tokens.readToken().value(), position);
      case STRING -> new StringLiteral(tokens.readToken().value(), position);
      case PARAMETER -> parseSelections(parseParameter(position));
      case WORD, QUOTED_IDENTIFIER -> parseWordOperand(position);
      default -> parseSelections(parseParentheses(position));
    };
  }

  private ValueExpression parseParameter(int position) {
    String digits = tokens.readToken().value();
    int number = digits.length() <= 9 ? Integer.parseInt(digits) : 0;
    if (number < 1 || number > SyntaxLimits.MAX_PARAMETER_NUMBER) {
      throw new DatabaseException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits)
          .withPosition(position);
    }
    return new ParameterMarker(number, position);
  }

  private ValueExpression parseParentheses(int position) {
    if (tokens.isAtParenthesizedQuery()) {
      return new ScalarSubquery(queries.parseParenthesizedQuery(), position);
    }
    List<ValueExpression> fields = tokens.parseParenthesized(expressions::parseExpressionList);
    return fields.size() == 1 ? fields.getFirst() : new RowConstructor(fields, position);
  }

  /** Parses the subscripts and field selections that follow {@code operand}. */
  private ValueExpression parseSelections(ValueExpression operand) {
    ValueExpression result = operand;
    while (tokens.isAt("[") || tokens.isAt(".")) {
      tokens.addLeftNesting();
      if (tokens.acceptTokens(".")) {
        tokens.refuseFeature(tokens.isAt("*"), "expansion of a composite value");
        result = new FieldSelection(result, tokens.readLabel(), operand.position());
      } else {
        tokens.expectTokens("[");
        ValueExpression index =
            tokens.isAt(":")
                ? new NumberLiteral("1", tokens.getPosition())
                : expressions.parseExpression();
        ValueExpression lastIndex = null;
        if (tokens.acceptTokens(":")) {
          lastIndex =
              tokens.isAt("]")
                  ? new NumberLiteral(Integer.toString(Integer.MAX_VALUE), tokens.getPosition())
                  : expressions.parseExpression();
        }
        tokens.expectTokens("]");
        tokens.refuseFeature(
            result instanceof Subscript previous
                && (lastIndex != null || previous.lastIndex() != null),
            "a slice of a multidimensional array");
        result = new Subscript(result, index, lastIndex, operand.position());
      }
    }
    return result;
  }

  private ValueExpression parseWordOperand(int position) {
    if (tokens.acceptTokens("null")) {
      return new NullLiteral(position);
    } else if (tokens.isAt("true") || tokens.isAt("false")) {
      return new BooleanLiteral(tokens.readToken().matchesText("true"), position);
    } else if (tokens.acceptTokens("default")) {
      return new DefaultValue(position);
    } else if (tokens.acceptTokens("case")) {
      return parseCase(position);
    } else if (tokens.acceptTokens("cast")) {
      return tokens.parseParenthesized(() -> parseCastContent(position));
    } else if (tokens.acceptTokens("array")) {
      return parseArray(position);
    } else if (tokens.isAt("exists", "(")) {
      tokens.expectTokens("exists");
      return new Exists(queries.parseParenthesizedQuery(), position);
    } else if (tokens.acceptTokens("row", "(")) {
      return new RowConstructor(parseListUntil(")"), position);
    } else if (tokens.isAtAny(NILADIC_FUNCTIONS) && !tokens.isAt("current_schema", "(")) {
      String name = tokens.readLabel();
      tokens.refuseFeature(tokens.isAt("("), name + " with a precision");
      return new FunctionCall(name, List.of(), position);
    } else if (types.isAtTypedLiteral()) {
      return parseTypedLiteral(position);
    } else if (functions.isAtFunctionCall()) {
      return functions.parseFunctionCall();
    }
    tokens.refuseKeywords("collation", "for");
    return parseColumnName(position);
  }

  private ValueExpression parseColumnName(int position) {
    List<String> qualifier = new ArrayList<>();
    String name = tokens.readIdentifier().name();
    while (tokens.acceptTokens(".")) {
      qualifier.add(name);
      tokens.refuseFeature(qualifier.size() > 2, "a database name in a column name");
      if (tokens.acceptTokens("*")) {
        return new Wildcard(List.copyOf(qualifier), position);
      }
      name = tokens.readLabel();
    }
    return parseSelections(new ColumnName(List.copyOf(qualifier), name, position));
  }

  private ValueExpression parseTypedLiteral(int position) {
    TypeName type = types.parseElementType();
    int literalPosition = tokens.getPosition();
    String value = tokens.expectKind(Kind.STRING);
    if (type.name().equals("interval") && tokens.isAtAny(TypeNameParser.INTERVAL_FIELDS)) {
      tokens.refuseFeature(
          !value.matches("\\s*[+-]?\\d+\\s*")
              || tokens.peekToken(1).matchesText("to")
              || tokens.peekToken(1).matchesText("("),
          "an interval field qualifier on anything but an integer");
      value += " " + tokens.readLabel();
    }
    return new TypeCast(new StringLiteral(value, literalPosition), type, position);
  }

  private ValueExpression parseCastContent(int position) {
    ValueExpression operand = expressions.parseExpression();
    tokens.expectTokens("as");
    return new TypeCast(operand, types.parseTypeName(), position);
  }

  private ValueExpression parseArray(int position) {
    if (!tokens.acceptTokens("[")) {
      return new ArraySubquery(queries.parseParenthesizedQuery(), position);
    }
    tokens.refuseFeature(tokens.isAt("["), "a multidimensional array");
    return new ArrayConstructor(parseListUntil("]"), position);
  }

  private List<ValueExpression> parseListUntil(String terminator) {
    List<ValueExpression> elements =
        tokens.isAt(terminator) ? List.of() : expressions.parseExpressionList();
    tokens.expectTokens(terminator);
    return elements;
  }

  private ValueExpression parseCase(int position) {
    ValueExpression operand = tokens.isAt("when") ? null : expressions.parseExpression();
    List<WhenClause> whenClauses = new ArrayList<>();
    do {
      tokens.expectTokens("when");
      ValueExpression condition = expressions.parseExpression();
      tokens.expectTokens("then");
      whenClauses.add(new WhenClause(condition, expressions.parseExpression()));
    } while (tokens.isAt("when"));
    ValueExpression elseResult = tokens.acceptTokens("else") ? expressions.parseExpression() : null;
    tokens.expectTokens("end");
    return new CaseExpression(operand, List.copyOf(whenClauses), elseResult, position);
  }
}
