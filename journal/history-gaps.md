# Times before an import or the restore of a backup

`revctl get --at 1h` on a cluster that was imported a minute ago printed the imported value. An import's revision has
commit time zero, so every time selected it. The revision jump of a restored backup has the time of the backup's last
write, so it answered for the period in which the old cluster may have taken more writes.

| Source of the earliest valid time | Assessment |
|---|---|
| The clock of `revctl import` | Each member is prepared separately, so their states would differ. Existing directories lack it |
| A replicated field, set by the first entry | Stable, but a format change, and existing directories lack it |
| The first write of the new cluster | Always available and stable. But it refuses the time just before that write, which undoes it, and every time on an idle cluster |
| An entry's wall time minus its elapsed time | Elapsed time restarts in a new cluster and excludes outages, so this is never before the start |

The bound is the lower of the last two. A member keeps the lowest difference since its own start, so a time that it names
stays valid until it restarts. An entry whose leader could not verify its clock has time zero and must not count; the
first version missed that.

Times inside a backup's own window stay valid, because those answers are true. Its last commit time is rounded up to a
millisecond, as `revctl history` prints it.

Before an import the error keeps the compacted message, because older clients start `--since` at the window's beginning
on exactly that message. For a backup that fallback would undelete more than was asked, so the message differs.
