# A time in the repeated hour selected the wrong moment

Found by an independent model tester (area: kubernetes).

## Symptom

Ten minutes after the clocks went back, `--since` with the current time of day started an hour earlier. `today 15:56 UTC`
took its date from the local zone, and the zone name ChST was refused.

## Cause

`time.Date` chooses one occurrence silently. The day was replaced before the zone was known, and the name was compared in
upper case on one side only.

## Fix

A local time that has occurred twice is refused, and the message has both forms with an offset. The other two are corrected.

## Cost

None.

## Test

`TestParseTimeRefusesRepeatedLocalTime` and `TestParseTimeUsesNamedZone` in internal/revctl.
