package io.lepanto.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Linux's TCP options. Each is a hint, which has no effect without epoll or on an older kernel. */
final class TcpTuning {
  private static final int IPPROTO_TCP = 6;
  private static final IntegerUnixChannelOption TCP_QUICKACK =
      new IntegerUnixChannelOption("lepanto.TCP_QUICKACK", IPPROTO_TCP, 12);

  /** Since Linux 6.15. */
  private static final IntegerUnixChannelOption TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("lepanto.TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /** An even value sends a pending acknowledgement, and then delays the later ones. */
  private static final int ACKNOWLEDGE_AND_RESUME_DELAYS = 2;

  /** Just above the delay of an acknowledgement, which Linux keeps below this value. */
  private static final int MIN_RETRANSMISSION_MICROS = 48_000;

  private TcpTuning() {}

  /** By default one lost packet delays a commit by over 200 ms. Both ends must call this. */
  static void shortenRetransmissionTimeout(Channel channel) {
    trySetOption(channel, TCP_RTO_MIN_US, MIN_RETRANSMISSION_MICROS);
  }

  static void sendPendingAcknowledgement(Channel channel) {
    trySetOption(channel, TCP_QUICKACK, ACKNOWLEDGE_AND_RESUME_DELAYS);
  }

  /** Lasts until a delayed acknowledgement has needed a packet of its own. */
  static void delayAcknowledgements(Channel channel) {
    trySetOption(channel, TCP_QUICKACK, 0);
  }

  private static void trySetOption(Channel channel, IntegerUnixChannelOption option, int value) {
    try {
      if (channel.isOpen()) {
        channel.config().setOption(option, value);
      }
    } catch (ChannelException _) {
      // The kernel does not know the option.
    }
  }
}
