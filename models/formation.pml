/*
 * Formation of empty fragments (docs/replication.md). No fragment that held data may ever be
 * formed again, even if its whole group loses its disks, as long as one node that has seen the
 * cluster formed keeps its disk.
 *
 * Abstractions. Fragment i has a group of one node, i, so its register is lost with that disk. The
 * first table is created once every fragment is formed and some node has recorded that. Answers
 * are counted arbitrarily late.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define NODES 3
#define ALL_NODES ((1 << NODES) - 1)

/* Sets of nodes: whose fragment is formed, and who has recorded that all fragments are. */
byte formed, recorded;
/* The nodes that have told this run of each node that the cluster is new. */
byte denials[NODES];
bit hasData;
byte n, m;

#ifdef WITHOUT_EVERY_NODE
#define IS_CLUSTER_NEW ((denials[n] | (1 << m)) == ALL_NODES)
#else
#define IS_CLUSTER_NEW (denials[n] == ALL_NODES)
#endif

active proctype Cluster() {
end:
  do
  :: atomic {
    select (n : 0 .. NODES - 1);
    select (m : 0 .. NODES - 1);
    if
    :: !(recorded & (1 << m)) -> denials[n] = denials[n] | (1 << m)
    :: !(formed & (1 << n)) && IS_CLUSTER_NEW -> assert(!hasData); formed = formed | (1 << n)
    :: formed == ALL_NODES -> recorded = recorded | (1 << n)
    :: formed == ALL_NODES && recorded -> hasData = 1
    /* Restarts. */
    :: denials[n] = 0;
#ifdef WITHOUT_DURABLE_RECORD
       recorded = recorded & ~(1 << n)
#endif
    /* Restarts on an empty disk. */
    :: recorded & ~(1 << n) ->
       denials[n] = 0; formed = formed & ~(1 << n); recorded = recorded & ~(1 << n)
    fi;
    n = 0; m = 0
  }
  od
}
