package io.lepanto.workload.oracle;

import io.lepanto.workload.data.PurchaseBatch;
import java.util.List;

/** Computes one query's answer directly from generated purchases, without SQL. */
interface QueryOracle {
  /** Called from many threads, once for each batch that the query reads, in any order. */
  void addBatch(PurchaseBatch batch);

  /** Called once, after all batches. Returns the rows in the query's order. */
  List<List<Object>> buildRows();
}
