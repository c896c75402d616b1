package io.lepanto.operator.function;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.List;

/** The loop of the conversions between dates, timestamps and timestamps with time zone. */
final class DateTimeCastKernel implements Kernel {
  private final TypeKind sourceKind;
  private final DataType target;

  /** It resolves the session's time zone. */
  private final Arguments call;

  DateTimeCastKernel(DataType source, DataType target) {
    sourceKind = source.kind();
    this.target = target;
    call = new Arguments(List.of(source));
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    call.bindVectors(arguments, context);
    long[] values = ((LongVector) arguments[0]).getValues();
    long[] results = ((LongVector) result).getValues();
    TypeKind targetKind = target.kind();
    for (int row = 0; row < result.getSize(); row++) {
      long value =
          sourceKind == TypeKind.DATE ? DateTimes.convertDateToTimestamp(values[row]) : values[row];
      if (sourceKind == TypeKind.TIMESTAMPTZ && targetKind != TypeKind.TIMESTAMPTZ) {
        value = DateTimes.convertToLocal(value, call.getTimeZone());
      } else if (sourceKind != TypeKind.TIMESTAMPTZ && targetKind == TypeKind.TIMESTAMPTZ) {
        value = DateTimes.convertToInstant(value, call.getTimeZone());
      }
      results[row] =
          targetKind == TypeKind.DATE
              ? DateTimes.convertTimestampToDate(value)
              : DateTimes.applyPrecision(value, target);
    }
  }
}
