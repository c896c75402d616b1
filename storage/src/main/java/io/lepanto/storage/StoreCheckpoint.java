package io.lepanto.storage;

import java.util.List;
import java.util.Map;

/**
 * A durable checkpoint. A directory that holds copies of its files opens as the same store.
 *
 * @param immutableFileNames files of the store's directory that exist until the release
 * @param inlineFiles the name and content of the manifest, which later checkpoints replace
 * @param releaseAction must run exactly once, on the event loop
 */
public record StoreCheckpoint(
    List<String> immutableFileNames, Map<String, byte[]> inlineFiles, Runnable releaseAction) {}
