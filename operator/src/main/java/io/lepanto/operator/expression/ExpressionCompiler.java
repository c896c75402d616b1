package io.lepanto.operator.expression;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Representation;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.Kernel;
import io.lepanto.operator.function.ScalarFunction;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.KeyTypes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Turns one {@link Expression} into a tree of {@link Node}s. */
final class ExpressionCompiler {
  /** A node with its kernel and its empty vectors. */
  private static final int NODE_BYTES = 256;

  private final List<Column> layout;
  private final BufferAllocator buffers = new BufferAllocator();
  private final BitSet usedColumns = new BitSet();
  private final Map<Expression.Variable, LetNode.Binding> bindings = new HashMap<>();

  /** Counts the column references and volatile calls compiled so far. */
  private int rowDependencyCount;

  /** Whether an enclosing expression is a {@link PooledPredicateNode}. */
  private boolean isInStringPredicate;

  /** Compiles against batches whose columns are {@code layout}. */
  ExpressionCompiler(List<Column> layout) {
    this.layout = layout;
  }

  BufferAllocator getBuffers() {
    return buffers;
  }

  /** Returns the ascending indexes in the layout of the columns that compiled nodes read. */
  int[] getUsedColumns() {
    return usedColumns.stream().toArray();
  }

  Node compile(Expression expression) {
    if (isInStringPredicate || buffers.isSharing() || !expression.type().equals(DataType.BOOLEAN)) {
      return compileUncached(expression);
    }
    List<Column> columns = Expressions.listColumns(List.of(expression));
    if (columns.size() != 1
        || columns.getFirst().type().getRepresentation() != Representation.BYTES
        || Expressions.isVolatile(expression)) {
      return compileUncached(expression);
    }
    isInStringPredicate = true;
    Node predicate = compileUncached(expression);
    isInStringPredicate = false;
    return new PooledPredicateNode(predicate, compileColumn(columns.getFirst()).getColumnIndex());
  }

  private Node compileUncached(Expression expression) {
    int previousDependencyCount = rowDependencyCount;
    Node node = createNode(expression);
    AllocationMeter.reserveBytes(node, NODE_BYTES);
    WorkMeter.addWork(WorkMeter.TREE_NODE_UNITS);
    boolean isInvariant = rowDependencyCount == previousDependencyCount;
    return isInvariant && !(node instanceof ScalarNode)
        ? ScalarNode.wrap(expression.type().getRepresentation(), node, buffers)
        : node;
  }

  private List<Node> compileAll(List<Expression> expressions) {
    return expressions.stream().map(this::compile).toList();
  }

  private List<Node> compileExclusive(List<Expression> expressions) {
    return buffers.compileExclusive(expressions, this::compile);
  }

  private Node createNode(Expression expression) {
    Representation representation = expression.type().getRepresentation();
    return switch (expression) {
      case Expression.ColumnReference reference -> compileColumn(reference.column());
      case Expression.Constant constant ->
          new ScalarNode(representation, _ -> constant.value(), buffers);
      case Expression.Parameter parameter ->
          new ScalarNode(
              representation, context -> context.getParameter(parameter.index()), buffers);
      case Expression.Call call -> compileCall(call);
      case Expression.Let let -> compileLet(let);
      case Expression.Variable variable -> {
        rowDependencyCount++;
        yield Objects.requireNonNull(bindings.get(variable)).createVariable(buffers);
      }
      case Expression.Cast cast -> compileCast(cast);
      case Expression.Case conditional -> compileCase(conditional);
      case Expression.Coalesce coalesce ->
          new CoalesceNode(compileExclusive(coalesce.operands()), representation, buffers);
      case Expression.Comparison(var operator, var left, var right) ->
          new ComparisonNode(operator, compile(left), compile(right), left.type(), buffers);
      case Expression.And and -> new JunctionNode(compileExclusive(and.operands()), true, buffers);
      case Expression.Or or -> new JunctionNode(compileExclusive(or.operands()), false, buffers);
      case Expression.Not(Expression.IsNull isNull) ->
          new NullTestNode(compile(isNull.operand()), true, buffers);
      case Expression.Not not ->
          new CallNode(
              List.of(compile(not.operand())),
              PredicateKernels::negate,
              Kernel.NullHandling.SPECULATIVE,
              representation,
              buffers);
      case Expression.IsNull isNull -> new NullTestNode(compile(isNull.operand()), false, buffers);
      case Expression.InList inList -> compileInList(inList);
      case Expression.ArrayAny any -> compileArrayAny(any);
      case Expression.ScalarSubquery _, Expression.ExistsSubquery _, Expression.AnySubquery _ ->
          throw DatabaseException.createUnsupported("a subquery in this place");
    };
  }

  private Node compileCase(Expression.Case conditional) {
    List<Expression> operands = new ArrayList<>();
    for (Expression.When branch : conditional.branches()) {
      operands.add(branch.condition());
      operands.add(branch.result());
    }
    operands.add(conditional.otherwise());
    return new CaseNode(
        compileExclusive(operands), conditional.type().getRepresentation(), buffers);
  }

  private ColumnNode compileColumn(Column column) {
    for (int index = 0; index < layout.size(); index++) {
      if (layout.get(index).id() == column.id()) {
        rowDependencyCount++;
        usedColumns.set(index);
        return new ColumnNode(index, buffers.allocateVector(column.type().getRepresentation()));
      }
    }
    throw new IllegalArgumentException(
        "the input lacks a column: column=%s, layout=%s".formatted(column, layout));
  }

  private Node compileLet(Expression.Let let) {
    Node value = compile(let.value());
    LetNode.Binding binding = new LetNode.Binding(let.value().type().getRepresentation(), buffers);
    LetNode.Binding shadowed = bindings.put(let.variable(), binding);
    Node body = compile(let.body());
    bindings.compute(let.variable(), (_, _) -> shadowed);
    return new LetNode(binding, value, body);
  }

  private Node compileCall(Expression.Call call) {
    ScalarFunction function = FunctionRegistry.getFunction(call.function());
    if (call.function().volatility() == FunctionSignature.Volatility.VOLATILE) {
      rowDependencyCount++;
    }
    return new CallNode(
        compileAll(call.arguments()),
        function.kernelFactory().apply(call),
        function.nullHandling(),
        call.type().getRepresentation(),
        buffers);
  }

  private Node compileCast(Expression.Cast cast) {
    DataType sourceType = cast.operand().type();
    Node operand = compile(cast.operand());
    if (Casts.isIdentity(sourceType, cast.type())) {
      return operand;
    }
    return new CallNode(
        List.of(operand),
        Casts.createKernel(sourceType, cast.type(), cast.isExplicit()),
        Casts.getNullHandling(sourceType, cast.type()),
        cast.type().getRepresentation(),
        buffers);
  }

  private Node compileInList(Expression.InList inList) {
    DataType type = inList.operand().type();
    Node operand = compile(inList.operand());
    List<Node> candidates = compileAll(inList.candidates());
    if (KeyTypes.isCanonical(type) && candidates.stream().allMatch(ScalarNode.class::isInstance)) {
      MembershipKernel.Source source = context -> ScalarNode.getValues(candidates, context);
      return createPredicate(new MembershipKernel(type.getRepresentation(), source), operand);
    }
    List<Node> nodes = Stream.concat(Stream.of(operand), candidates.stream()).toList();
    return createPredicate(PredicateKernels.createInList(type), nodes.toArray(Node[]::new));
  }

  private Node compileArrayAny(Expression.ArrayAny any) {
    DataType type = any.operand().type();
    Node operand = compile(any.operand());
    Node array = compile(any.array());
    if (any.operator() == Expression.ComparisonOperator.EQUAL
        && KeyTypes.isCanonical(type)
        && array instanceof ScalarNode scalar) {
      MembershipKernel.Source source =
          context ->
              scalar.getValue(context) instanceof ByteString bytes
                  ? ArrayValues.decode(bytes)
                  : null;
      return createPredicate(new MembershipKernel(type.getRepresentation(), source), operand);
    }
    return createPredicate(PredicateKernels.createArrayAny(any), operand, array);
  }

  private Node createPredicate(Kernel kernel, Node... operands) {
    return new CallNode(
        List.of(operands), kernel, Kernel.NullHandling.VISIBLE, Representation.LONG, buffers);
  }
}
