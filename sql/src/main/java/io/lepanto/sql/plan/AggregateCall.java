package io.lepanto.sql.plan;

import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over columns of the input. {@code count(*)} has no arguments.
 *
 * @param filter a boolean column; rows in which it is not true are skipped
 * @param orderBy the order in which an order-sensitive aggregate sees its rows; usually empty
 */
public record AggregateCall(
    Column output,
    FunctionSignature function,
    List<Column> arguments,
    boolean isDistinct,
    @Nullable Column filter,
    List<SortKey> orderBy) {}
