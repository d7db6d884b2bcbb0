# One failed backup could leave moments that no file restores

**Found by** an independent model tester (operator's tools).

**How it showed.** With the unit's commands at a scale of 1:180, one backup failed and the next started late. No file could restore a moment just after the last good backup.

**Cause.** Two periods of 30 minutes equal the window, so they leave no margin, and systemd starts a timer up to a minute late.

**Fix.** The period is 20 minutes.

**Cost.** Six hours need space for 20 backups instead of 14.

**Test.** `TestWindowsOfTimerOverlapAfterOneFailedBackup` in test/backup. It checks the unit's period; systemd was not run.

**Left as it is.** Old files are deleted only after a success, so a full volume fails every run until an operator frees space. Deleting first would discard the good backups during a long outage, when they are needed most.
