package io.lepanto.server.pgwire;

import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.security.Authenticator;
import io.lepanto.session.SessionManager;
import io.netty.channel.EventLoopGroup;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a connection needs until it has a session.
 *
 * @param tls null if the node listens on loopback without TLS
 * @param sessionLoop the one-thread group on which sessions run
 * @param socketLoops chooses the one-thread group that reads and writes a session's socket
 */
record LoginServices(
    @Nullable TlsContexts tls,
    Authenticator authenticator,
    EventLoopGroup sessionLoop,
    ClientEventQueue events,
    ProgressSender progress,
    BooleanSupplier redirector,
    SocketOffloader offloader,
    Supplier<EventLoopGroup> socketLoops,
    SessionManager sessionManager,
    ConnectionLimits limits) {}
