package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import java.util.Map;

/** All scalar functions and operators. */
public final class FunctionRegistry {
  private static final Map<FunctionSignature, ScalarFunction> FUNCTIONS = defineFunctions();
  private static final List<FunctionSignature> SIGNATURES = List.copyOf(FUNCTIONS.keySet());

  private FunctionRegistry() {}

  /** Returns the signatures among which the analyzer resolves calls. */
  public static List<FunctionSignature> getSignatures() {
    return SIGNATURES;
  }

  /** Returns the implementation of {@code signature}, or fails with 0A000. */
  public static ScalarFunction getFunction(FunctionSignature signature) {
    ScalarFunction function = FUNCTIONS.get(signature);
    if (function == null) {
      throw DatabaseException.createUnsupported("function " + signature.name() + " in this place");
    }
    return function;
  }

  /** Returns whether a function may read {@link StatementContext#settings}. */
  public static boolean readsSettings(FunctionSignature signature) {
    return SystemFunctions.SETTING_READERS.contains(signature.name())
        || SessionFunctions.NAMES.contains(signature.name());
  }

  private static Map<FunctionSignature, ScalarFunction> defineFunctions() {
    Definitions definitions = new Definitions();
    IntegerArithmetic.define(definitions);
    BitFunctions.define(definitions);
    DecimalArithmetic.define(definitions);
    FloatArithmetic.define(definitions);
    MathFunctions.define(definitions);
    DecimalMath.define(definitions);
    BucketFunctions.define(definitions);
    StringFunctions.define(definitions);
    BinaryFunctions.define(definitions);
    FormatFunctions.define(definitions);
    RegexFunctions.define(definitions);
    PatternFunctions.define(definitions);
    DateTimeArithmetic.define(definitions);
    DateTimeFields.define(definitions);
    DateTimeFunctions.define(definitions);
    ArrayFunctions.define(definitions);
    TimeFunctions.define(definitions);
    JsonAccessors.define(definitions);
    JsonConversions.define(definitions);
    JsonEditors.define(definitions);
    FrameBoundFunctions.define(definitions);
    SystemFunctions.define(definitions);
    SessionFunctions.define(definitions);
    SequenceFunctions.define(definitions);
    CatalogFunctions.define(definitions);
    PrivilegeFunctions.define(definitions);
    return definitions.getFunctions();
  }
}
