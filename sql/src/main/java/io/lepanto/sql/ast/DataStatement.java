package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads or writes rows and is analyzed into a plan. */
public sealed interface DataStatement extends Statement
    permits Query, DataStatement.Insert, DataStatement.Update, DataStatement.Delete {

  /**
   * {@code INSERT}.
   *
   * @param columns the column list, empty if none was written
   * @param source the rows, or null for {@code DEFAULT VALUES}
   */
  record Insert(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<Identifier> columns,
      Overriding overriding,
      @Nullable Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements DataStatement {}

  /** The OVERRIDING clause of an INSERT. */
  enum Overriding {
    NONE,
    SYSTEM,
    USER
  }

  /** {@code UPDATE}. */
  record Update(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable ValueExpression where,
      List<SelectItem> returning)
      implements DataStatement {}

  /** {@code DELETE}. */
  record Delete(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<FromItem> using,
      @Nullable ValueExpression where,
      List<SelectItem> returning)
      implements DataStatement {}

  /** One column of a SET list. */
  record Assignment(Identifier column, ValueExpression value) {}

  /**
   * An {@code ON CONFLICT} clause.
   *
   * @param columns the conflict target, empty if it is absent or names a constraint
   * @param assignments the SET list, empty for {@code DO NOTHING}
   */
  record OnConflict(
      List<Identifier> columns,
      @Nullable Identifier constraint,
      List<Assignment> assignments,
      @Nullable ValueExpression where,
      int position) {}
}
