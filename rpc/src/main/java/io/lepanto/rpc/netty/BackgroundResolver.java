package io.lepanto.rpc.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;

/** Looks up host names on virtual threads. Netty's default resolver blocks the event loop. */
final class BackgroundResolver extends InetNameResolver {
  static final AddressResolverGroup<InetSocketAddress> GROUP =
      new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
          return new BackgroundResolver(executor).asAddressResolver();
        }
      };

  private BackgroundResolver(EventExecutor executor) {
    super(executor);
  }

  @Override
  protected void doResolve(String host, Promise<InetAddress> promise) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal == null) {
      startLookup(() -> InetAddress.getByName(host), promise);
    } else {
      promise.setSuccess(literal);
    }
  }

  @Override
  protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
    startLookup(() -> List.of(InetAddress.getAllByName(host)), promise);
  }

  private static <T> void startLookup(Callable<T> lookup, Promise<T> promise) {
    Thread.startVirtualThread(
        () -> {
          try {
            promise.trySuccess(lookup.call());
          } catch (Exception e) {
            promise.tryFailure(e);
          }
        });
  }
}
