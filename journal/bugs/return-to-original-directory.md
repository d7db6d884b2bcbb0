# A member that returned from a copy to its original directory lost writes

A tester moved a member with `cp -a` and a new `--data-dir`, and later started it with the old flag. The original was
untouched, in the same boot and at the same path, so its log was verified. With a second voter that had missed the
writes, it formed a majority and lost all 20. A directory from the time of one voter elected itself, because only an
unverified start reads the member file.

No byte in the original can show this, so the evidence must be elsewhere.

| Option | Verdict |
|---|---|
| The copy marks the original, whose path its log could store | Fails in containers, where both have one path and only one is mounted |
| Peers store an incarnation number for each member, and refuse votes of an older one | Exact, also across machines: the set that admits an unverified member intersects every quorum. It needs new durable state in each voter and a rule in every vote and append. [Built later](../incarnations.md) |
| A file outside the directory with the last location, which forces an unverified start | The file must be written after the log's flag is cleared, and before the member serves |
| **That file with a token, which is a part of the log's location hash** | Chosen. It needs no order of writes, and the log's format is unchanged. The first token is empty, so an upgrade keeps a log verified |

The two starts must share a writable directory: that of the peer certificate, the parent of the data directory, or
systemd's state directory. The peers cover the other cases.

Tests: `TestReturnToPreviousDataDirectoryLosesNoWrite`, `TestPreviousDataDirectoryOfSingleVoterDoesNotElectItself`.
