# The merge of two small files filled the disk, again after every other job

**Found by** an independent model tester (storage).

**How it showed.** With at most 141 MiB of storage on 800 MiB, free space fell to 1 MiB and NOSPACE was raised 8 times in 30 s.

**Cause.** A merge was selected by encoded sizes, and encoded the older file against the newer one's dictionary, which turned 2 MiB of shared values into 800 MiB. It had no bound on its output, and any other job cleared its shortage.

**Fix.** A merge across dictionaries [chooses its dictionary by samples](expiry-expands-shared-values.md) of both files. It is given up once its output exceeds its input by a quarter and 1 MiB, and that file is not merged with that dictionary again until a restart.

**Cost.** Such files stay separate, each with its dictionary.

**Test.** `TestMergeDoesNotExpandSharedValues` in internal/storage/segment. The tester's program now keeps 390 MiB free, without an alarm.

**Rejected.** Merging only files with the same dictionary would leave one file and one dictionary for every 512 MiB of writes that has a surviving key.
