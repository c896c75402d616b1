package io.lepanto.operator.function;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.TimeField;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.plan.Expression;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The loop of a function of a constant unit and a timestamp. It resolves the unit once for a
 * statement, and leaves small batches, infinities and rare units to a row kernel.
 */
final class TimeUnitKernel implements Kernel {
  private static final int MIN_ROW_COUNT = 256;

  /** Computes results as longs, which a numeric takes at scale 0. */
  @FunctionalInterface
  interface UnitFunction {
    void computeValues(long[] timestamps, long[] localTimestamps, long[] results, int count);
  }

  /** Returns the function for a unit, or null if the row kernel must handle it. */
  @FunctionalInterface
  interface Resolver {
    @Nullable UnitFunction resolveUnit(TimeField unit, ZoneId zone);
  }

  private final Kernel rowKernel;
  private final Resolver resolver;
  private final boolean usesTimeZone;
  private @Nullable StatementContext resolvedContext;
  private @Nullable UnitFunction function;
  private ZoneId zone = ZoneOffset.UTC;
  private boolean isUtc;

  private TimeUnitKernel(Kernel rowKernel, Resolver resolver, boolean usesTimeZone) {
    this.rowKernel = rowKernel;
    this.resolver = resolver;
    this.usesTimeZone = usesTimeZone;
  }

  /** Returns a kernel that computes what {@code rowFunction} does. */
  static Kernel create(Expression.Call call, RowKernel.RowFunction rowFunction, Resolver resolver) {
    Kernel rowKernel = RowKernel.create(call, rowFunction);
    TypeKind kind = call.arguments().get(1).type().kind();
    return Arguments.isInvariant(call.arguments().getFirst())
            && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
        ? new TimeUnitKernel(rowKernel, resolver, kind == TypeKind.TIMESTAMPTZ)
        : rowKernel;
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    int count = result.getSize();
    long[] timestamps = ((LongVector) arguments[1]).getValues();
    UnitFunction resolved = count < MIN_ROW_COUNT ? null : resolveFunction(arguments[0], context);
    if (resolved == null
        || !Arrays.stream(ArrayKernels.findExtremes(timestamps, count))
            .allMatch(DateTimes::isFiniteTimestamp)) {
      rowKernel.apply(arguments, result, context);
      return;
    }
    long[] values;
    if (result instanceof DecimalVector decimals) {
      decimals.resetCompact(count, 0);
      values = decimals.getUnscaledValues();
    } else {
      values = ((LongVector) result).getValues();
    }
    for (int row = 0; !isUtc && row < count; row++) {
      values[row] = DateTimes.convertToLocal(timestamps[row], zone);
    }
    resolved.computeValues(timestamps, isUtc ? timestamps : values, values, count);
  }

  @SuppressWarnings("ReferenceEquality") // Another instance means another execution.
  private @Nullable UnitFunction resolveFunction(ColumnVector units, StatementContext context) {
    if (context != resolvedContext) {
      TimeField unit =
          TimeField.findByName(
              ((ByteString) Objects.requireNonNull(units.getValue(0))).decodeUtf8());
      zone = usesTimeZone ? TimeZones.parseZone(context.timeZone()) : ZoneOffset.UTC;
      isUtc = zone.normalized().equals(ZoneOffset.UTC);
      function = unit == null ? null : resolver.resolveUnit(unit, zone);
      resolvedContext = context;
    }
    return function;
  }
}
