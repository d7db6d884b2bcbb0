# An undelete silently omitted a planned key

**Found by** a model's reading of the code, as a lead, and separately by an independent model tester (fixes of the state machine).

**How it showed.** `revctl undelete` planned two plain keys. Before the confirmation, the deletion of one left the window. The command wrote the other and exited with 0.

**Cause.** The server selects the keys of an undelete anew for each request. The guard revision detects changes of keys, but not the movement of the window, and revctl took every missing key for one that needed no write.

**Fix.** After a confirmation revctl repeats the dry run, and writes nothing if a planned key is missing from it and still absent. It checks the result in the same way, so an expiry between those two requests exits with 1 and names the key.

**Cost.** One more dry run after a prompt.

**Tests.** `TestUndeleteWritesNothingIfPlannedDeletionExpiresDuringConfirmation` and `TestUndeleteFailsIfPlannedDeletionExpiresJustBeforeItsWrite` in internal/revctl.

**Why not in the server.** It does not know where the window began when the plan was made, and its response lists exactly what it wrote. A program that calls `Undelete` compares that list with its plan.
