# Expiry seemed to fall behind under churn

**Found by** an independent model tester, whose program failed on a busy host with 608 MiB of log files against a limit of 426 MiB. It is probably no fault of the product, and nothing was changed.

**What was checked.** The program creates and deletes keys, and compares the log files after 170 s with twice their size after the first window of 40 s. That assumes a constant rate, which a busy host does not deliver. In one run at a load average of about 100 on 32 cores, it passed with 544 MiB against 712 MiB. The window grew from 13,700 to 18,600 revisions in that time. At 26 KiB for each revision, the files exceeded the window by 30 to 80 MiB throughout, without a trend.

After the load, the files stayed for the remaining 30 s. Expiry acts on the last checkpoint, which an idle member takes once a minute.
