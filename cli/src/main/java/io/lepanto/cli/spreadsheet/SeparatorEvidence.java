package io.lepanto.cli.spreadsheet;

import io.lepanto.cli.spreadsheet.ImportOptions.DecimalSeparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The decimal separators of the numbers of a file that can be read in only one way. */
final class SeparatorEvidence {
  private final Map<Integer, Set<DecimalSeparator>> separatorsByCell = new HashMap<>();
  private final Set<DecimalSeparator> fileSeparators = EnumSet.noneOf(DecimalSeparator.class);

  void addNumber(int cellIndex, String cell) {
    DecimalSeparator separator = CellConverter.findOnlySeparator(cell);
    if (separator != null) {
      separatorsByCell
          .computeIfAbsent(cellIndex, _ -> EnumSet.noneOf(DecimalSeparator.class))
          .add(separator);
      fileSeparators.add(separator);
    }
  }

  /** Returns the separators in the column of {@code cellIndex}, or if it has none, in the file. */
  Set<DecimalSeparator> getSeparators(int cellIndex) {
    return separatorsByCell.getOrDefault(cellIndex, fileSeparators);
  }
}
