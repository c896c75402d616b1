package io.lepanto.replication;

import java.util.List;
import java.util.Map;

/**
 * The files from which another node can open a {@link StateMachine}. Names are relative to the
 * state machine's directory, which has no subdirectories.
 *
 * @param immutableFileNames files that exist until {@code releaseAction} runs; one state machine
 *     never gives the same name to different content
 * @param inlineFiles the content of small files that may be replaced meanwhile, such as a manifest
 * @param releaseAction runs once on the event loop, possibly after the state machine has closed
 */
public record Checkpoint(
    List<String> immutableFileNames, Map<String, byte[]> inlineFiles, Runnable releaseAction) {}
