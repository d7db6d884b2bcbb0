# A soak of two hours

Do memory, disk and latency stay flat once history expires, and across the hourly erasure? Earlier runs shortened the window or accelerated the history.

Five members of `cab6a331` held 2 million objects with the default window of an hour. One `revbench run storm-mixed --lease-ttl 120s` offered 2,000 writes/s for 128 minutes, and 8,000 in every tenth minute.
Every 7 minutes brought a fault, 18 in all: a leader killed or paused, one or two followers killed, one stopped, or one wiped. Two members were never restarted, so that a leak would show; they ended with most of the connections.
Storage has since gained a second entry in the cache of dictionary indexes, and a loader that only a restore from the archive uses.

All 20 million writes, 220 million events and 77 lists were verified. 932 writes lost the connection to a killed member, and none failed otherwise. No member logged an error. The longest time without an acknowledged write was 576 ms.

| Minutes | Anonymous memory of those two, MiB | Disk, MiB | Mappings | Median of the minutes' delivery p99 at 2,000/s, ms | The minute at 8,000/s |
|---|--:|--:|--:|--:|--:|
| 20 to 30 | 721–783 | 2,315–2,753 | 229–262 | 16 | 104 |
| 40 to 50 | 809–847 | 3,197–3,637 | 290–317 | 19 | 84 |
| 70 to 80, with expiry | 917–950 | 4,305–4,310 | 375–396 | 23 | 287 |
| 90 to 100 | 945–999 | 4,335–4,361 | 379–387 | 16 | 176 |
| 110 to 120 | 919–1,033 | 4,318–4,398 | 381–389 | 35 | 410 |
| 120 to 128, with the erasure | 888–1,054 | 4,200–4,452 | 384–392 | 31 | 418 |

- **Memory, disk, mappings and goroutines are flat** from minute 70. Memory peaks just above the 1 GB of T7.
- **The p99 is not shown to be flat.** All six processes had six cores at a raised priority, on a host whose load average was 40 to 210, and shared its disk. The minutes at 8,000/s were slower in the second hour (160 to 639 ms) than in the first (65 to 295),
  also while the load average was lower. Expiry may need processors that six cores lack at that rate, or other work on the disk may be the cause. We sampled neither the members' CPU time nor their sync times, which was a mistake. With 32 cores and a window of 25 s, the same load has 8 ms.
- **The erasure** shrank each directory by about 170 MiB for two minutes, and did not raise the p99 above that of the ten minutes before.
- Fifty random markers were deleted in minute 3, found on every disk in minute 5, and on none in minute 116. So ordinary expiry had removed them, and they say nothing about the erasure.
