package io.lepanto.workload.sales;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The terminals' own record of one process's sales. Its file is compressed with gzip, which also
 * gives it a checksum.
 *
 * @param droppedPurchaseCount purchases never sent, because their terminal was too far behind
 * @param errors a few distinct messages of the failed requests
 */
public record Ledger(
    List<Sale> sales, List<Claim> claims, long droppedPurchaseCount, List<String> errors) {
  private static final String FILE_HEADER = "lepanto-ledger-2";
  private static final int MAX_ERROR_COUNT = 5;
  private static final List<Result> RESULTS = List.of(Result.values());

  /**
   * A purchase and its end. Times are microseconds since the Unix epoch.
   *
   * @param latenessMicros how long it waited for the load generator while its terminal was idle
   */
  public record Sale(
      Purchase purchase,
      Result result,
      long scheduledMicros,
      long answeredMicros,
      int attemptCount,
      long latenessMicros) {
    public long getLatencyMicros() {
      return answeredMicros - scheduledMicros;
    }
  }

  /**
   * A prize claim and its end.
   *
   * @param paidCents the amount that the database returned, or the ticket's prize if none arrived
   */
  public record Claim(WinningTicket ticket, long claimedAtMicros, Result result, long paidCents) {}

  public static Ledger mergeLedgers(List<Ledger> ledgers) {
    return new Ledger(
        ledgers.stream().flatMap(ledger -> ledger.sales().stream()).toList(),
        ledgers.stream().flatMap(ledger -> ledger.claims().stream()).toList(),
        ledgers.stream().mapToLong(Ledger::droppedPurchaseCount).sum(),
        ledgers.stream()
            .flatMap(ledger -> ledger.errors().stream())
            .distinct()
            .limit(MAX_ERROR_COUNT)
            .toList());
  }

  public void writeFile(Path file) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))))) {
      output.writeUTF(FILE_HEADER);
      output.writeInt(sales.size());
      for (Sale sale : sales) {
        output.writeLong(sale.purchase().purchaseId());
        output.writeByte(sale.purchase().drawId());
        output.writeBoolean(sale.purchase().usesAccount());
        output.writeLong(sale.purchase().serialNumber());
        output.writeByte(sale.result().ordinal());
        output.writeLong(sale.scheduledMicros());
        output.writeLong(sale.answeredMicros());
        output.writeInt(sale.attemptCount());
        output.writeLong(sale.latenessMicros());
      }
      output.writeInt(claims.size());
      for (Claim claim : claims) {
        output.writeLong(claim.ticket().purchaseId());
        output.writeByte(claim.ticket().lineNumber());
        output.writeLong(claim.ticket().prizeCents());
        output.writeLong(claim.claimedAtMicros());
        output.writeByte(claim.result().ordinal());
        output.writeLong(claim.paidCents());
      }
      output.writeLong(droppedPurchaseCount);
      output.writeUTF(String.join("\n", errors));
    }
  }

  public static Ledger readFile(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      if (!input.readUTF().equals(FILE_HEADER)) {
        throw new IOException("file %s does not start with %s".formatted(file, FILE_HEADER));
      }
      List<Sale> sales = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        Purchase purchase =
            new Purchase(input.readLong(), input.readByte(), input.readBoolean(), input.readLong());
        Result result = RESULTS.get(input.readByte());
        sales.add(
            new Sale(
                purchase,
                result,
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readLong()));
      }
      List<Claim> claims = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        WinningTicket ticket =
            new WinningTicket(input.readLong(), input.readByte(), input.readLong());
        claims.add(
            new Claim(ticket, input.readLong(), RESULTS.get(input.readByte()), input.readLong()));
      }
      Ledger ledger = new Ledger(sales, claims, input.readLong(), input.readUTF().lines().toList());
      // Reaching the end of the stream verifies the checksum.
      if (input.read() != -1) {
        throw new IOException("file %s continues after the ledger".formatted(file));
      }
      return ledger;
    }
  }
}
