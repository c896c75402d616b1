package io.lepanto.sql.plan;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A resolved, typed scalar expression. Every conversion is an explicit {@link Cast}. */
public sealed interface Expression {
  DataType type();

  /** An expression of type boolean. */
  sealed interface Predicate extends Expression {
    @Override
    default DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** A column of the node's input or, inside a subquery, of an enclosing query. */
  record ColumnReference(Column column) implements Expression {
    @Override
    public DataType type() {
      return column.type();
    }
  }

  /** A scalar in the representation of {@code type}, or NULL for null. */
  record Constant(DataType type, @Nullable Object value) implements Expression {
    public static final Constant TRUE = new Constant(DataType.BOOLEAN, 1L);
    public static final Constant FALSE = new Constant(DataType.BOOLEAN, 0L);
  }

  /** A bind parameter or the result of an init plan, by zero-based index; see {@link Plan}. */
  record Parameter(int index, DataType type) implements Expression {}

  /** A call of a scalar function or operator. */
  record Call(FunctionSignature function, List<Expression> arguments, DataType type)
      implements Expression {}

  /** A conversion. Only an explicit one truncates a string that is too long for {@code type}. */
  record Cast(Expression operand, DataType type, boolean isExplicit) implements Expression {}

  /** A searched CASE. A branch is evaluated only for the rows that reach it. */
  record Case(List<When> branches, Expression otherwise, DataType type) implements Expression {}

  /** One branch of a {@link Case}. */
  record When(Expression condition, Expression result) {}

  /** The first operand that is not NULL. */
  record Coalesce(List<Expression> operands, DataType type) implements Expression {}

  /**
   * Evaluates the volatile {@code value} once, for all uses of {@code variable} in {@code body}.
   */
  record Let(Variable variable, Expression value, Expression body) implements Expression {
    @Override
    public DataType type() {
      return body.type();
    }
  }

  /** The value of the innermost enclosing {@link Let} that has an equal variable. */
  record Variable(int index, DataType type) implements Expression {}

  /** The operators of a {@link Comparison}. The last two never yield NULL. */
  enum ComparisonOperator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    NOT_DISTINCT,
    DISTINCT;

    /** Returns the operator whose result is the three-valued negation of this one's. */
    public ComparisonOperator getNegation() {
      return switch (this) {
        case EQUAL -> NOT_EQUAL;
        case NOT_EQUAL -> EQUAL;
        case LESS -> GREATER_OR_EQUAL;
        case LESS_OR_EQUAL -> GREATER;
        case GREATER -> LESS_OR_EQUAL;
        case GREATER_OR_EQUAL -> LESS;
        case NOT_DISTINCT -> DISTINCT;
        case DISTINCT -> NOT_DISTINCT;
      };
    }

    /** Returns the operator that gives the same result with its operands exchanged. */
    public ComparisonOperator getCommutator() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        default -> this;
      };
    }

    /** Returns whether a NULL operand makes the result NULL. */
    public boolean isStrict() {
      return this != NOT_DISTINCT && this != DISTINCT;
    }
  }

  /**
   * Compares operands whose representations are directly comparable. Integers of different widths
   * need no cast, nor do text and varchar, nor numerics of different scales.
   */
  record Comparison(ComparisonOperator operator, Expression left, Expression right)
      implements Predicate {}

  /** Three-valued conjunction. */
  record And(List<Expression> operands) implements Predicate {}

  /** Three-valued disjunction. */
  record Or(List<Expression> operands) implements Predicate {}

  /** Three-valued negation. */
  record Not(Expression operand) implements Predicate {}

  /** {@code operand IS NULL}. */
  record IsNull(Expression operand) implements Predicate {}

  /** {@code operand IN (candidates)}, with operands as for a {@link Comparison}. */
  record InList(Expression operand, List<Expression> candidates) implements Predicate {}

  /** {@code operand operator ANY (array)}. ALL is expressed by negation. */
  record ArrayAny(ComparisonOperator operator, Expression operand, Expression array)
      implements Predicate {}

  /** The value of a one-column query with at most one row. The optimizer removes it. */
  record ScalarSubquery(PlanNode query, DataType type) implements Expression {}

  /** Whether {@code query} has a row. The optimizer removes it. */
  record ExistsSubquery(PlanNode query) implements Predicate {}

  /**
   * The three-valued disjunction of {@code condition} over the rows of {@code query}, which
   * expresses IN, ANY and, by negation, ALL. The optimizer removes it.
   */
  record AnySubquery(PlanNode query, Expression condition) implements Predicate {}
}
