# An undelete silently omitted a planned key

**Found by** a model's reading of the code, as a lead, and separately by an independent model tester (fixes of the state machine).

**How it showed.** `revctl undelete` planned two plain keys. Before the confirmation, the deletion of one left the window. The command wrote the other and exited with 0.

**Cause.** The server selects the keys of an undelete anew for each request. The guard revision detects changes of keys, but not the movement of the window, and revctl took every missing key for one that needed no write.

**First fix.** revctl repeated the dry run after a confirmation, and checked the result too. An expiry between those two requests exited with 1, but the other keys were written.

**Fix.** After the second dry run, revctl sends the plan as explicit writes, each a copy of the revision before its deletion. They fail together if one of those revisions has left the window.

**Cost.** One more dry run, and a listing of the deletions. Below cluster version 3, one read for each key, and a leased key is refused. A key that is created and deleted again between the second dry run and the commit no longer aborts the undelete, which writes the confirmed version.

**Tests.** `TestUndeleteWritesNothingIfPlannedDeletionExpiresDuringConfirmation` and `TestUndeleteWritesNothingIfPlannedDeletionExpiresJustBeforeItsWrite` in internal/revctl.

**Why not in the server.** It does not know where the window began when the plan was made, and its response lists exactly what it wrote. A program that calls `Undelete` compares that list with its plan, or sends `writes`.
