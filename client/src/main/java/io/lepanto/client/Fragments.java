package io.lepanto.client;

/** Computes where a row is stored, so that a loader can send it with COPY's option FRAGMENT. */
public final class Fragments {
  private Fragments() {}

  /** Returns {@code lepanto_fragment(key)} for a distribution key of one integer column. */
  public static int computeFragment(long key, int fragmentCount) {
    long hash = key + 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return (int) ((((hash ^ (hash >>> 31)) >>> 32) * fragmentCount) >>> 32);
  }
}
