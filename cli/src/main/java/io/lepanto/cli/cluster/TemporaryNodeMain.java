package io.lepanto.cli.cluster;

import io.lepanto.server.NodeMain;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Runs a node that must not outlive the process that launched it, even if that process is killed.
 * The launcher keeps a pipe to the node's standard input open, and the node halts when it closes.
 */
public final class TemporaryNodeMain {
  private TemporaryNodeMain() {}

  public static void main(String[] arguments) throws Exception {
    Thread.ofPlatform()
        .daemon()
        .name("launcher-monitor")
        .start(TemporaryNodeMain::haltAfterLauncher);
    NodeMain.main(arguments);
  }

  private static void haltAfterLauncher() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      System.err.println("The process that launched this temporary node has ended.");
    } catch (IOException error) {
      System.err.println("The pipe from this temporary node's launcher failed: " + error);
    }
    Runtime.getRuntime().halt(1);
  }
}
