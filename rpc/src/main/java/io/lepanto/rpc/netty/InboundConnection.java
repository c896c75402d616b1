package io.lepanto.rpc.netty;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.rpc.netty.Handshake.Origin;
import io.lepanto.rpc.netty.Handshake.Side;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a connection. It moves to the thread of its traffic class during the
 * handshake, and stops reading while the node's receive limit is exceeded.
 */
final class InboundConnection extends ConnectionHandler {
  /** Reusing one buffer for each thread keeps it in the processor's cache. */
  private static final FastThreadLocal<BinaryWriter> MESSAGE_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected BinaryWriter initialValue() {
          return new BinaryWriter();
        }
      };

  private final NettyNetwork network;
  private final byte[] nonce;
  private byte[] hello = new byte[0];
  private @Nullable Origin origin;

  InboundConnection(NettyNetwork network) {
    this.network = network;
    nonce = network.getHandshake().createNonce();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    if (isAuthenticated() && origin != null) {
      int byteCount = ((ByteBuf) bytes).readableBytes();
      long waitNanos = network.reserveReceivedBytes(byteCount, origin.trafficClass());
      if (waitNanos > 0) {
        context.channel().config().setAutoRead(false);
        Runnable resumeReading = () -> context.channel().config().setAutoRead(true);
        context.executor().schedule(resumeReading, waitNanos, TimeUnit.NANOSECONDS);
      }
    }
    super.channelRead(context, bytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    Channel channel = context.channel();
    if (!channel.isOpen()) {
      input.skipBytes(input.readableBytes());
    } else if (origin == null) {
      readHello(channel, input);
    } else if (!isAuthenticated()) {
      readProof(channel, input, origin);
    } else {
      BinaryWriter message = MESSAGE_BUFFER.get();
      if (Frames.readFrame(input, message)) {
        network.deliverBorrowedMessage(origin.nodeId(), origin.trafficClass(), message);
      }
    }
  }

  private void readHello(Channel channel, ByteBuf input) {
    if (input.readableBytes() < Handshake.HELLO_BYTES) {
      return;
    }
    hello = Frames.readBytes(input, Handshake.HELLO_BYTES);
    origin = network.getHandshake().parseHello(hello);
    if (network.getTls() != null) {
      TlsContexts.verifyPeerHost(channel, network.getAddress(origin.nodeId()).getHostString());
    }
    byte[] proof = network.getHandshake().computeProof(Side.ACCEPTOR, hello, nonce);
    EventLoopGroup group = network.getGroup(origin.nodeId(), origin.trafficClass());
    // The dialer sends nothing more before this reply, so no read races with the move.
    Runnable sendChallenge = () -> channel.writeAndFlush(Unpooled.wrappedBuffer(nonce, proof));
    channel
        .deregister()
        .addListener(_ -> group.register(channel).addListener(_ -> sendChallenge.run()));
  }

  private void readProof(Channel channel, ByteBuf input, Origin peer) {
    if (input.readableBytes() < Handshake.PROOF_BYTES) {
      return;
    }
    byte[] proof = Frames.readBytes(input, Handshake.PROOF_BYTES);
    network.getHandshake().verifyProof(Side.DIALER, hello, nonce, proof);
    markAuthenticated();
    LoginGate.markAuthenticated(channel);
    network.replaceInboundChannel(peer.nodeId(), peer.trafficClass(), channel);
    channel
        .closeFuture()
        .addListener(
            _ -> network.removeInboundChannel(peer.nodeId(), peer.trafficClass(), channel));
  }
}
