# File descriptors

## Problem

Storage held one descriptor per file, so a directory with more files than the limit could not be opened. Idle clients could take
all descriptors; the next checkpoint then stopped the member.

## Storage

| Option | Verdict |
|---|---|
| A cache of open files | A lock on the read path, and a removed file cannot be reopened for the view that still needs it |
| **Close a file once it is mapped** | Reads already use the mapping, which also keeps a removed file |

Snapshots and the warm-up open the file by name for each read, and use the mapping only once the name is gone. A goroutine that
waits in a page fault keeps its processor, whereas one in a system call does not.

[Paced truncation](background-io.md) relied on closing the last handle of a removed file. `vfs` now records the mapped inodes and
starts it after the last unmapping. The write lease alone does not suffice: on overlayfs a mapping refers to the
underlying file, so the lease is probably granted. That was not tested. At most 64 removed files are held open; others are freed at once.

## Connections

`netutil.LimitListener` leaves further connections in the kernel's backlog, where a client waits for its timeout and nothing is
logged. Closing them at once lets the client try another member, and tells the operator the cause. Each kind of listener has its
own share, so clients cannot lock out peers or health probes on the metrics listener.
