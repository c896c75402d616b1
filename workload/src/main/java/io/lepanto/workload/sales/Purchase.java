package io.lepanto.workload.sales;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.PurchaseBatch;

/**
 * A live purchase. Its rows are regenerated from these fields whenever they are needed.
 *
 * @param serialNumber the raffle serial number, or {@link #NO_SERIAL_NUMBER}
 */
public record Purchase(long purchaseId, int drawId, boolean usesAccount, long serialNumber) {
  public static final long NO_SERIAL_NUMBER = 0;

  public boolean isRaffle() {
    return serialNumber != NO_SERIAL_NUMBER;
  }

  public PurchaseBatch generateRows(Dataset dataset) {
    return dataset.generateLivePurchase(purchaseId, drawId, usesAccount);
  }
}
