package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteSlicerTest {
  private static final int LARGE_BYTES = 5 * WriteSlicer.SLICE_BYTES + 1;

  private final EmbeddedChannel channel = new EmbeddedChannel();

  @BeforeEach
  void addSlicer() {
    channel.pipeline().addLast(new WriteSlicer(channel));
  }

  @Test
  void slicesLargeWriteAndKeepsLaterWritesBehindIt() {
    byte[] expectedBytes = new byte[LARGE_BYTES + 10];
    new Random(1).nextBytes(expectedBytes);
    ChannelFuture largeWrite = channel.write(Unpooled.wrappedBuffer(expectedBytes, 0, LARGE_BYTES));
    channel.write(Unpooled.wrappedBuffer(expectedBytes, LARGE_BYTES, 10), channel.voidPromise());
    assertThat(channel.isWritable()).isFalse();

    channel.flush();
    channel.runPendingTasks();

    ByteArrayOutputStream actualBytes = new ByteArrayOutputStream();
    for (ByteBuf slice = channel.readOutbound(); slice != null; slice = channel.readOutbound()) {
      assertThat(slice.readableBytes()).isLessThanOrEqualTo(WriteSlicer.SLICE_BYTES);
      actualBytes.writeBytes(ByteBufUtil.getBytes(slice));
      slice.release();
    }
    assertThat(actualBytes.toByteArray()).isEqualTo(expectedBytes);
    assertThat(largeWrite.isSuccess()).isTrue();
    assertThat(channel.isWritable()).isTrue();
  }

  @Test
  void releasesQueuedBytesWhenChannelCloses() {
    ByteBuf buffer = Unpooled.wrappedBuffer(new byte[LARGE_BYTES]);
    ChannelFuture write = channel.write(buffer);

    channel.close();

    assertThat(write.cause()).isNotNull();
    assertThat(buffer.refCnt()).isZero();
  }
}
