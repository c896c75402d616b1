package io.lepanto.operator.regex;

import static io.lepanto.operator.regex.PatternScanner.createError;

import io.lepanto.operator.regex.Term.Anchor;
import io.lepanto.operator.regex.Term.Greediness;
import io.lepanto.operator.regex.Term.Traits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Builds the syntax tree of a pattern by recursive descent. */
final class PatternParser {
  private static final int MAX_BOUND = 255;
  private static final int MAX_DEPTH = 100;

  private final PatternScanner scanner;
  private final Map<Integer, Term> closedGroups = new HashMap<>();
  private int groupCount;
  private int depth;
  private int lookaroundDepth;

  PatternParser(PatternScanner scanner) {
    this.scanner = scanner;
  }

  Term parsePattern() {
    if (scanner.isLiteral) {
      List<Term> characters = new ArrayList<>();
      while (scanner.peekCharacter(0) != PatternScanner.END) {
        characters.add(createLiteral(scanner.readCharacter("")));
      }
      return Term.Sequence.of(characters);
    }
    Term root = parseAlternation();
    if (scanner.peekToken() != PatternScanner.END) {
      throw createError("parentheses () not balanced");
    }
    return root;
  }

  int getGroupCount() {
    return groupCount;
  }

  private Term parseAlternation() {
    List<Term> branches = new ArrayList<>();
    do {
      branches.add(parseBranch());
    } while (scanner.acceptText("|"));
    return branches.size() == 1 ? branches.getFirst() : Term.Alternation.of(branches);
  }

  /** A run of uniform terms becomes one part, which takes its share of a match as a whole. */
  private Term parseBranch() {
    List<Term> parts = new ArrayList<>();
    List<Term> run = new ArrayList<>();
    Traits runTraits = Traits.PLAIN;
    while (scanner.peekToken() != PatternScanner.END && "|)".indexOf(scanner.peekToken()) < 0) {
      Term atom = parseAtom();
      Term term = atom instanceof Term.Constraint ? atom : parseQuantifier(atom);
      runTraits = runTraits.combineWith(term.traits());
      if (runTraits.isUniform()) {
        run.add(term);
      } else {
        moveRun(run, parts);
        parts.add(term);
        runTraits = Traits.PLAIN;
      }
    }
    moveRun(run, parts);
    return parts.size() == 1 ? parts.getFirst() : Term.Sequence.of(parts);
  }

  private static void moveRun(List<Term> run, List<Term> parts) {
    if (!run.isEmpty()) {
      parts.add(Term.Sequence.of(List.copyOf(run)));
      run.clear();
    }
  }

  private Term parseAtom() {
    if (scanner.acceptText("[[:<:]]")) {
      return Anchor.WORD_START;
    } else if (scanner.acceptText("[[:>:]]")) {
      return Anchor.WORD_END;
    } else if (acceptBoundStart()) {
      throw createError("quantifier operand invalid");
    }
    int character = scanner.readCharacter("");
    return switch (character) {
      case '^' -> scanner.anchorsAtNewline ? Anchor.LINE_START : Anchor.TEXT_START;
      case '$' -> scanner.anchorsAtNewline ? Anchor.LINE_END : Anchor.TEXT_END;
      case '.' -> new Term.CharacterSet(scanner.createComplement(_ -> false));
      case '[' -> new Term.CharacterSet(scanner.readBrackets());
      case '(' -> parseParentheses();
      case '\\' -> parseEscape();
      case '*', '+', '?' -> throw createError("quantifier operand invalid");
      default -> createLiteral(character);
    };
  }

  private Term createLiteral(int character) {
    return new Term.CharacterSet(scanner.createRange(character, character));
  }

  private Term parseParentheses() {
    for (String prefix : List.of("?=", "?!", "?<=", "?<!")) {
      if (scanner.acceptText(prefix)) {
        lookaroundDepth++;
        Term body = parseBody();
        lookaroundDepth--;
        return new Term.Lookaround(body, prefix.contains("<"), prefix.endsWith("!"));
      }
    }
    if (scanner.acceptText("?:") || lookaroundDepth > 0) {
      return parseBody();
    }
    int number = ++groupCount;
    Term body = parseBody();
    closedGroups.put(number, body);
    return new Term.Group(
        number, body, body.traits().combineWith(new Traits(Greediness.NONE, false, true, false)));
  }

  private Term parseBody() {
    if (++depth > MAX_DEPTH) {
      throw createError(
          "regular expression is too complex: more than " + MAX_DEPTH + " nested parentheses");
    }
    Term body = parseAlternation();
    if (!scanner.acceptText(")")) {
      throw createError("parentheses () not balanced");
    }
    depth--;
    return body;
  }

  private Term parseEscape() {
    int letter = scanner.peekCharacter(0);
    IntPredicate shorthand = CharacterClasses.findShorthand(letter);
    Term term =
        switch (letter) {
          case 'A' -> Anchor.TEXT_START;
          case 'Z' -> Anchor.TEXT_END;
          case 'm' -> Anchor.WORD_START;
          case 'M' -> Anchor.WORD_END;
          case 'y' -> Anchor.WORD_BOUNDARY;
          case 'Y' -> Anchor.NO_WORD_BOUNDARY;
          default -> shorthand == null ? null : new Term.CharacterSet(shorthand);
        };
    if (term != null) {
      scanner.index++;
      return term;
    } else if (letter >= '1' && letter <= '9') {
      int start = scanner.index;
      int number = scanner.readNumber(10, 1, Integer.MAX_VALUE);
      if (number <= Math.max(9, groupCount)) {
        return createBackReference(number);
      }
      scanner.index = start; // The digits are an octal escape.
    }
    return createLiteral(scanner.readCharacterEscape());
  }

  private Term createBackReference(int number) {
    Term pattern = closedGroups.get(number);
    if (pattern == null || lookaroundDepth > 0) {
      throw createError("invalid backreference number");
    }
    return new Term.BackReference(number, pattern);
  }

  /** Consumes a brace if a digit follows it. Any other brace is an ordinary character. */
  private boolean acceptBoundStart() {
    int start = scanner.index;
    boolean isBound = scanner.acceptText("{") && CharacterClasses.isDigit(scanner.peekToken());
    scanner.index = isBound ? scanner.index : start;
    return isBound;
  }

  private Term parseQuantifier(Term atom) {
    int symbol = scanner.peekToken();
    if (symbol == '*' || symbol == '+' || symbol == '?') {
      scanner.index++;
      return createRepetition(
          atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : Term.UNBOUNDED, readGreediness());
    } else if (!acceptBoundStart()) {
      return atom;
    }
    int minCount = readBound();
    boolean isRange = scanner.acceptText(",");
    int maxCount = isRange ? readBound() : minCount;
    if (minCount > maxCount || !scanner.acceptText("}")) {
      throw createError("invalid repetition count(s)");
    }
    Greediness greediness = readGreediness();
    return createRepetition(atom, minCount, maxCount, isRange ? greediness : Greediness.NONE);
  }

  private int readBound() {
    if (!CharacterClasses.isDigit(scanner.peekToken())) {
      return Term.UNBOUNDED;
    }
    int bound = scanner.readNumber(10, 1, Integer.MAX_VALUE);
    if (bound > MAX_BOUND || scanner.peekToken() == PatternScanner.END) {
      throw createError("invalid repetition count(s)");
    }
    return bound;
  }

  private Greediness readGreediness() {
    return scanner.acceptText("?") ? Greediness.LAZY : Greediness.GREEDY;
  }

  private static Term createRepetition(
      Term atom, int minCount, int maxCount, Greediness greediness) {
    Traits traits = Traits.of(greediness).combineWith(atom.traits());
    if (maxCount == 0) {
      return Term.Sequence.of(List.of());
    } else if (minCount == 0 || !traits.hasGroup() || traits.hasBackReference()) {
      return new Term.Repetition(atom, minCount, maxCount, traits);
    }
    // Only the last iteration sets the groups, and the earlier ones take their share as a whole.
    Term earlier =
        new Term.Repetition(
            atom,
            minCount - 1,
            maxCount == Term.UNBOUNDED ? maxCount : maxCount - 1,
            Traits.of(traits.greediness()));
    return new Term.Sequence(List.of(earlier, atom), traits);
  }
}
