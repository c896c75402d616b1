package io.lepanto.cli;

import io.lepanto.cli.cluster.Deployment;
import io.lepanto.cli.option.LimitOptions;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lepanto cluster init}. */
@Command(
    name = "init",
    description = "Write the configuration, secrets and certificates of a cluster of machines.",
    sortOptions = false)
final class InitCommand implements Callable<Integer> {
  @Mixin ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The machines in ring order. Neighbours should not share a rack.")
  List<String> hosts = new ArrayList<>();

  @Option(names = "--hosts-file", paramLabel = "FILE", description = "The same, one on each line.")
  @Nullable Path hostsFile;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "Clients use port P, nodes P + 500 and HTTP P + 1000. Default: ${DEFAULT-VALUE}.")
  int clientPort = 5432;

  @Option(
      names = "--data-dir",
      paramLabel = "D",
      description = "Where each machine keeps its data. Default: ${DEFAULT-VALUE}.")
  Path dataDirectory = Path.of("/var/lib/lepanto");

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      description = "For clients and HTTP, such as 0.0.0.0. Default: the node's host.")
  @Nullable String listenAddress;

  @Option(
      names = "--alternative-names",
      split = ",",
      paramLabel = "NAME",
      description = "More names for every certificate, such as that of a load balancer.")
  List<String> alternativeNames = new ArrayList<>();

  @Mixin LimitOptions limits = new LimitOptions();

  @Override
  public Integer call() throws IOException {
    if (hosts.isEmpty() == (hostsFile == null)) {
      throw new IllegalArgumentException("give exactly one of --hosts and --hosts-file");
    }
    List<String> ring =
        (hostsFile == null ? hosts : Files.readAllLines(hostsFile))
            .stream()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(host -> !host.isEmpty())
                .toList();
    if (ring.size() < 2) {
      throw new IllegalArgumentException(
          "a cluster needs at least 2 hosts, but the list has " + ring.size());
    }
    new Deployment(directory.path)
        .createFiles(
            new Deployment.Options(
                ring,
                clientPort,
                dataDirectory,
                listenAddress,
                alternativeNames,
                limits.overrideLimits(ResourceLimits.DEFAULT)));
    System.out.printf(
        "Wrote %d nodes to %s. Keep that directory: it holds the certificate authority's key.%n"
            + "Copy %2$s/node-I to /etc/lepanto on machine I, and start the node there:%n"
            + "  lepanto node --config /etc/lepanto/node.properties%n"
            + "Then run:%n  lepanto cluster wait --dir %2$s%n",
        ring.size(), directory.path);
    return ExitCode.OK;
  }
}
