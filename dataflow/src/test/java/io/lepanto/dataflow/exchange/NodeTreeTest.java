package io.lepanto.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeTreeTest {
  @ParameterizedTest(name = "nodeCount={0} fanOut={1}")
  @CsvSource({"1, 16, 0", "5, 1, 4", "5, 0, 1", "17, 16, 1", "256, 16, 2", "1000, 16, 3"})
  void reachesEveryNodeOnceFromTheRoot(int nodeCount, int fanOut, int expectedDepth) {
    // Every third node is missing, as after failures.
    List<Integer> nodeIds =
        IntStream.range(0, nodeCount).map(index -> index + index / 2).boxed().toList();
    int rootId = nodeIds.get(nodeCount / 2);
    List<Integer> reachedIds = new ArrayList<>();
    int depth = -1;

    for (List<Integer> level = List.of(rootId); !level.isEmpty(); depth++) {
      reachedIds.addAll(level);
      List<Integer> nextLevel = new ArrayList<>();
      for (int nodeId : level) {
        NodeTree tree = NodeTree.create(nodeIds, rootId, nodeId, fanOut);
        assertThat(tree.isRoot()).isEqualTo(nodeId == rootId);
        assertThat(tree.childIds())
            .hasSizeLessThanOrEqualTo(fanOut == 0 ? nodeCount : fanOut)
            .allMatch(id -> NodeTree.create(nodeIds, rootId, id, fanOut).parentId() == nodeId);
        nextLevel.addAll(tree.childIds());
      }
      level = nextLevel;
    }

    assertThat(reachedIds.stream().sorted().toList()).isEqualTo(nodeIds);
    assertThat(depth).isEqualTo(expectedDepth);
  }
}
