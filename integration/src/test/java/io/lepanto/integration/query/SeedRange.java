package io.lepanto.integration.query;

import java.sql.SQLException;
import java.util.List;

/** The seeds that the command line of a differential runner selects. */
record SeedRange(long firstSeed, long seedCount) {
  /** Compares both servers for one seed. */
  @FunctionalInterface
  interface SeedCheck {
    List<String> findMismatches(long seed) throws SQLException;
  }

  static SeedRange parseArguments(String programName, String[] arguments) {
    if (arguments.length != 4) {
      throw new IllegalArgumentException(
          "usage: " + programName + " LEPANTO_URL POSTGRESQL_URL FIRST_SEED COUNT");
    }
    return new SeedRange(Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
  }

  /** Returns the number of mismatches. */
  int printMismatches(SeedCheck check) throws SQLException {
    int mismatchCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      for (String mismatch : check.findMismatches(seed)) {
        System.out.println(mismatch);
        mismatchCount++;
      }
    }
    return mismatchCount;
  }
}
