package io.lepanto.rpc.netty;

import io.lepanto.rpc.netty.Handshake.Origin;
import io.lepanto.rpc.netty.Handshake.Side;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accepting end of a connection. It moves to the thread of its traffic class during the
 * handshake.
 */
final class InboundConnection extends ConnectionHandler {

  private final byte[] nonce;
  private byte[] hello = new byte[0];
  private @Nullable Origin origin;

  /** The sender that answers on this connection, if any. */
  private @Nullable OutboundConnection adopter;

  InboundConnection(NettyNetwork network) {
    super(network);
    nonce = network.getHandshake().createNonce();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (adopter != null && context.channel().isWritable()) {
      adopter.scheduleFlush();
    }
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
      receiveFrame(input);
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
    if (group.isShuttingDown()) {
      channel.close();
      return;
    }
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
    Handshake.adoptVersion(hello);
    markAuthenticated(channel, peer.trafficClass());
    LoginGate.markAuthenticated(channel);
    startReceiving(channel, peer);
    if (ConnectionOpener.isShared(peer.trafficClass())) {
      OutboundConnection sender = network.getOutboundConnection(peer.nodeId(), peer.trafficClass());
      adopter = sender.offerAcceptedChannel(channel) ? sender : null;
    }
  }
}
