# `revstore dev` could not start again after a member's removal

**Found by** an independent model tester (backup).

**How it showed.** After `revctl member remove node3`, the next `revstore dev` stopped all nodes with "process ended with exit status 0". Another `--nodes` was refused, so the data was out of reach.

**Cause.** The launcher required every founder to become ready, and a removed member exits with 0.

**Fix.** A node that exits with 0 during the start is left down, and is omitted from the printed endpoints and examples.

**Cost.** None.

**Test.** `TestDevStartsAgainWithoutRemovedNode` in cmd/revstore.
