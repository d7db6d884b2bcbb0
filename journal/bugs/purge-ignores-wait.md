# `revctl purge` gave up on a restarting member at once

**Found by** an independent model tester (scale).

**How it showed.** With `--wait 60s` and one member restarting, the command exited with 1 after less than a second. The member had erased after 8 s. At full size an erasure takes minutes, so any restart in that time failed the command.

**Cause.** The wait returned the first error of connecting or polling.

**Fix.** It connects and polls again until `--wait` ends, and then reports the last error.

**Cost.** A member that stays down is named only after `--wait`.

**Test.** `TestPurgeWaitsForMemberThatIsDownUntilItIsRemoved` in internal/revctl.
