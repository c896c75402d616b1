package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.replica.Ledger.RowId;
import io.lepanto.transaction.replica.PreparedTransaction.HeldLock;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class LogRecordCodecTest {
  /** Written by the encoder of version 1. The archived clusters hold no undecided transaction. */
  private static final String VERSION_1_PREPARE =
      "0103042a00000000000000120a069a0102020e00020002220780000000000000008000000000000005020a0c"
          + "0000000100010a0102010803040206020e2207800000000000000080000000000000050001020e020402"
          + "01020101020100c801";

  @Test
  void leavesVersion1PrepareToItsDeciderDespiteItsScan() {
    LogRecord.Prepare prepare =
        (LogRecord.Prepare)
            LogRecordCodec.decodeRecord(HexFormat.of().parseHex(VERSION_1_PREPARE), null);

    PreparedTransaction transaction = prepare.transaction();
    KeySpan expectedSpan = KeySpan.createForKey(Ledger.TABLE_ID, new RowId(0, 1, 2).encodeKey());
    assertThat(transaction.commitId()).isEqualTo(new CommitId(new TransactionId(2, 42, 9), 5));
    assertThat(transaction.deciderFragmentId()).isEqualTo(3);
    assertThat(WriteSets.mayWriteKey(transaction.writes(), expectedSpan)).isTrue();
    assertThat(transaction.locks()).containsExactly(new HeldLock(expectedSpan, LockMode.EXCLUSIVE));
    assertThat(transaction.scanReads())
        .containsExactly(new ScanRead(Ledger.TABLE_ID, Ledger.createConstraint(1)));
    assertThat(transaction.usesRegister()).isFalse();
    assertThat(prepare.minimumTimestamp()).isEqualTo(100);
  }

  @Test
  void refusesLaterVersion() {
    assertThatThrownBy(() -> LogRecordCodec.decodeRecord(new byte[] {99, 5, 1}, null))
        .hasMessageContaining("unsupported format of LOG_ENTRY: version=99");
  }
}
