package io.lepanto.operator.regex;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The nondeterministic automaton of a term, by Thompson's construction. It accepts too much if the
 * term has a back reference, for which it matches the group's pattern without its constraints.
 */
final class Program {
  /** The index of the instruction that ends a match. */
  static final int ACCEPT = 0;

  static final int MAX_TERM_COUNT = 100_000;

  /** Bounds the recursion through back references to groups with further ones. */
  private static final int MAX_DEPTH = 600;

  sealed interface Instruction {}

  record Consume(IntPredicate members, int next) implements Instruction {}

  record Check(int constraintIndex, int next) implements Instruction {}

  record Fork(List<Integer> targets) implements Instruction {}

  final List<Instruction> instructions = new ArrayList<>();
  final List<Term.Constraint> constraints = new ArrayList<>();
  final int entry;

  private final boolean isBackward;
  private int backReferenceDepth;
  private int termCount;
  private int depth;

  Program(Term term, boolean isBackward) {
    this.isBackward = isBackward;
    entry = compileTerm(term, addInstruction(new Fork(List.of())));
    WorkMeter.addWork(10L * termCount);
  }

  /** Returns the entry of instructions that match {@code term} and continue at {@code next}. */
  private int compileTerm(Term term, int next) {
    if (++termCount > MAX_TERM_COUNT || ++depth > MAX_DEPTH) {
      throw PatternScanner.createError("regular expression is too complex");
    }
    int start = addInstructions(term, next);
    depth--;
    return start;
  }

  private int addInstructions(Term term, int next) {
    return switch (term) {
      case Term.CharacterSet set -> addInstruction(new Consume(set.members(), next));
      case Term.Constraint constraint ->
          backReferenceDepth > 0 ? next : compileConstraint(constraint, next);
      case Term.Group group -> compileTerm(group.body(), next);
      case Term.Repetition repetition -> compileRepetition(repetition, next);
      case Term.Alternation alternation -> {
        List<Integer> targets = new ArrayList<>();
        for (Term branch : alternation.branches()) {
          targets.add(compileTerm(branch, next));
        }
        yield addInstruction(new Fork(targets));
      }
      case Term.Sequence sequence -> {
        int start = next;
        for (Term part : isBackward ? sequence.parts() : sequence.parts().reversed()) {
          start = compileTerm(part, start);
        }
        yield start;
      }
      case Term.BackReference reference -> {
        backReferenceDepth++;
        int start = compileTerm(reference.pattern(), next);
        backReferenceDepth--;
        yield start;
      }
    };
  }

  private int compileConstraint(Term.Constraint constraint, int next) {
    if (!constraints.contains(constraint)) {
      constraints.add(constraint);
    }
    if (constraints.size() > Long.SIZE) {
      throw DatabaseException.createUnsupported(
          "a regular expression with more than 64 distinct constraints");
    }
    return addInstruction(new Check(constraints.indexOf(constraint), next));
  }

  private int compileRepetition(Term.Repetition repetition, int next) {
    int start = next;
    if (repetition.maxCount() == Term.UNBOUNDED) {
      start = addInstruction(new Fork(List.of()));
      instructions.set(start, new Fork(List.of(compileTerm(repetition.body(), start), next)));
    } else {
      for (int count = repetition.minCount(); count < repetition.maxCount(); count++) {
        start = addInstruction(new Fork(List.of(compileTerm(repetition.body(), start), next)));
      }
    }
    for (int count = 0; count < repetition.minCount(); count++) {
      start = compileTerm(repetition.body(), start);
    }
    return start;
  }

  private int addInstruction(Instruction instruction) {
    instructions.add(instruction);
    return instructions.size() - 1;
  }
}
