# An undeleted Job with activeDeadlineSeconds failed at once

Found by an independent model tester (area: operator's tools).

## Symptom

A Job had used 3 of its 20 seconds. Undeleted 25 seconds later, it failed with DeadlineExceeded and started no Pod.

## Cause

It kept `status.startTime`, so the time during which it was deleted counted.

## Fix

`restartJobDeadline` sets that field to the present time in an unfinished Job with a deadline. A recreated Pod already loses its `startTime`.

## Cost

The Job gets its whole deadline again, also for surviving Pods. The time comes from the clock of revctl's machine.

## Test

`TestDeadlineOfUnfinishedJobStartsAgain` in internal/kube.

## What failed

Advancing `startTime` by the deleted period was rejected: an interrupted Pod starts from the beginning, so the remainder may be too short.
