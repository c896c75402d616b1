package io.lepanto.operator.function;

import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import java.util.function.Function;

/** One overload of a function or operator, with a factory of its kernel for a given call. */
public record ScalarFunction(
    FunctionSignature signature,
    Kernel.NullHandling nullHandling,
    Function<Expression.Call, Kernel> kernelFactory) {}
