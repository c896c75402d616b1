package io.lepanto.rpc.netty;

import io.lepanto.common.io.AdmissionController;
import io.lepanto.common.io.CpuTimes;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.SystemClock;
import io.lepanto.common.io.ThreadPriority;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of a real node: its event loop, a watchdog, the transport threads of query and bulk
 * traffic, and the blocking executors. It uses epoll where that is available. After {@link #close},
 * new tasks are dropped, as they would be by a crash.
 */
public final class NettyRuntime implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyRuntime.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int PROCESSORS_PER_TRANSPORT_THREAD = 4;
  private static final int MAX_TRANSPORT_THREADS = 4;

  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int PROCESSORS_PER_CLIENT_THREAD = 8;

  /** Threads that take the clients' system calls and TLS off the event loop. */
  private static final int CLIENT_THREAD_COUNT =
      PROCESSOR_COUNT == 1 ? 0 : Math.clamp(PROCESSOR_COUNT / PROCESSORS_PER_CLIENT_THREAD, 1, 4);

  /**
   * How many clients a node with few cores serves on its event loop, which saves each request two
   * wake-ups. More clients can overload it, or reconnect at once, and their system calls must then
   * not delay commits. See journal/gateway-cost.md.
   */
  private static final int EVENT_LOOP_CLIENT_COUNT =
      PROCESSOR_COUNT < PROCESSORS_PER_CLIENT_THREAD ? 512 : 0;

  /**
   * How long a thread runs tasks before it polls its sockets again. With Netty's default of a
   * second, a query that keeps submitting tasks would hold back every commit.
   */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final Consumer<Throwable> fatalErrorHandler;
  private final EventLoopGroup mainGroup;
  private final EventLoopGroup watchdogGroup;
  private final List<EventLoopGroup> transportGroups;
  private final List<EventLoopGroup> clientGroups;
  private final AtomicInteger clientCount = new AtomicInteger();
  private final ExecutorService logThreads;
  private final ExecutorService backgroundThreads;
  private final EventLoop eventLoop = new MainEventLoop();
  private final long eventLoopThreadId;
  private volatile boolean isClosed;

  /** Starts the threads. {@code fatalErrorHandler} receives whatever a task throws. */
  public NettyRuntime(int nodeId, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    String prefix = "node-" + nodeId + "-";
    int transportThreadCount =
        Math.clamp(PROCESSOR_COUNT / PROCESSORS_PER_TRANSPORT_THREAD, 1, MAX_TRANSPORT_THREADS);
    mainGroup = createGroup(createForegroundFactory(prefix + "event-loop"));
    eventLoopThreadId =
        CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), mainGroup).join();
    watchdogGroup = createGroup(createForegroundFactory(prefix + "watchdog"));
    transportGroups =
        IntStream.range(0, transportThreadCount)
            .mapToObj(_ -> new DefaultThreadFactory(prefix + "transport", true))
            .map(factory -> createGroup(ThreadPriority.AUXILIARY.wrapFactory(factory)))
            .toList();
    clientGroups =
        IntStream.range(0, CLIENT_THREAD_COUNT)
            .mapToObj(_ -> createGroup(createForegroundFactory(prefix + "client")))
            .toList();
    logThreads = Executors.newCachedThreadPool(createForegroundFactory(prefix + "log"));
    backgroundThreads =
        Executors.newCachedThreadPool(new DefaultThreadFactory(prefix + "background", true));
  }

  /** Returns the environment of the node that {@code network} belongs to. */
  public NodeEnvironment createEnvironment(NettyNetwork network, LocalDisk disk) {
    AdmissionController admission =
        new AdmissionController(SystemClock.INSTANCE, CpuTimes::readTimes);
    admission.addLimiter(disk.getRateLimiter());
    admission.addLimiter(network.getSendLimiter());
    admission.addLimiter(network.getReceiveLimiter());
    return new NodeEnvironment(
        network.getNodeId(),
        network.getNodeCount(),
        SystemClock.INSTANCE,
        eventLoop,
        disk,
        network,
        task -> submitTask(logThreads, task),
        task -> submitTask(backgroundThreads, task),
        admission,
        new Random(),
        this::handleFatalError);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /**
   * Returns the one-thread group behind {@link #getEventLoop}, for channels that should share it.
   */
  public EventLoopGroup getEventLoopGroup() {
    return mainGroup;
  }

  /** Returns the one-thread group for the socket of a new client, which may be the event loop. */
  public EventLoopGroup chooseClientGroup(int sessionCount, int maxSessionCount) {
    // A node with a low limit, such as one of the warm-up, still uses both kinds of thread.
    return sessionCount < Math.min(EVENT_LOOP_CLIENT_COUNT, maxSessionCount / 4)
        ? mainGroup
        : chooseSocketGroup();
  }

  /** Returns a thread for a client's socket, which is the event loop only on one core. */
  public EventLoopGroup chooseSocketGroup() {
    return clientGroups.isEmpty()
        ? mainGroup
        : clientGroups.get(Math.floorMod(clientCount.getAndIncrement(), clientGroups.size()));
  }

  /** Returns the class of listening channels that this runtime's groups accept. */
  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** Returns the one-thread group that sends control traffic, whatever the event loop is doing. */
  EventLoopGroup getWatchdogGroup() {
    return watchdogGroup;
  }

  /** Returns the one-thread group that carries all query and bulk traffic of one peer. */
  EventLoopGroup getTransportGroup(int peerNodeId) {
    return transportGroups.get(peerNodeId % transportGroups.size());
  }

  /** Closes every channel and waits for running tasks. Must not be called from one of them. */
  @Override
  public void close() {
    isClosed = true;
    shutDownGroup(mainGroup);
    clientGroups.forEach(NettyRuntime::shutDownGroup);
    shutDownGroup(watchdogGroup);
    transportGroups.forEach(NettyRuntime::shutDownGroup);
    logThreads.close();
    backgroundThreads.close();
  }

  void submitTask(Executor executor, Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException rejection) {
      LOGGER.trace("Dropped a task after shutdown", rejection);
    }
  }

  void runTask(Runnable task) {
    try {
      if (!isClosed) {
        task.run();
      }
    } catch (RuntimeException | Error failure) {
      handleFatalError(failure);
    }
  }

  private void handleFatalError(Throwable failure) {
    if (!isClosed) {
      fatalErrorHandler.accept(failure);
    }
  }

  private static ThreadFactory createForegroundFactory(String threadName) {
    return ThreadPriority.FOREGROUND.wrapFactory(new DefaultThreadFactory(threadName, true));
  }

  /** Creates a one-thread group that accepts this runtime's channels. The caller closes it. */
  public static EventLoopGroup createGroup(ThreadFactory threadFactory) {
    return new MultiThreadIoEventLoopGroup(
        1,
        threadFactory,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new SingleThreadIoEventLoop(
            this,
            executor,
            handlerFactory,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
      }
    };
  }

  public static void shutDownGroup(EventLoopGroup group) {
    group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class MainEventLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      submitTask(mainGroup, task);
    }

    @Override
    public void executeLazily(Runnable task) {
      submitTask(((AbstractEventExecutor) mainGroup.next())::lazyExecute, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return scheduleOn(mainGroup, delay, task);
    }

    @Override
    public void scheduleWatchdog(Duration delay, Runnable task) {
      scheduleOn(watchdogGroup, delay, task);
    }

    private Timer scheduleOn(EventLoopGroup group, Duration delay, Runnable task) {
      try {
        Future<?> timer =
            group.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
      } catch (RejectedExecutionException rejection) {
        return () -> {};
      }
    }

    @Override
    public long getCpuNanos() {
      return THREADS.getThreadCpuTime(eventLoopThreadId);
    }

    @Override
    public boolean isInEventLoop() {
      return mainGroup.next().inEventLoop();
    }
  }
}
