# A value was taken for encryption, and months for minutes

**Found by** independent model testers (OP3).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unencrypted archive did not restore, and `verify` passed | A part of a base started at a stored age file, and the bytes decided the type | The manifest's recipients decide, in both commands | `TestPartOfUnencryptedBaseIsNeverDecrypted` |
| `--keep 6M` kept six minutes | Units were read in lower case | `internal/units` refuses it. `--history-retention` and every TIME had the same mistake | `TestParseDurationRefusesTwoReadings`, `TestAmbiguousUnitIsRefused` |
| `1 30m` was 130 minutes, and `1,5GiB` was 15 GiB | Spaces and commas were dropped | Both are refused | `TestParseBytesRefusesTwoReadings` |
| The alert ended a day after the last archiver | It looked back one day | It also depends on itself until the metric returns | `TestArchiveAlertLastsUntilNewPoint` |

`--keep 6m` can mean months too, but is the documented form of minutes. Refusing it always would stop released units, so it is refused only if the archive
spans more than three times that retention (`TestBareMinutesDoNotShortenRetention`). A first version looked at the second base, and a second model tester
lost the first period with it. A unit with `6m` can now be refused if it restarts twice around a long outage. A new archive logs its retention. The other duration flags use Go's parser, which is strict.

**Cost.** `15M` for minutes is refused. The alert of a retired archiver must be excluded in the rule.
