# History reads behind unrelated history

## Problem

The history of a quiet namespace decoded every record of the window, and a watch's first catch-up also sorted their keys. A list at a past revision read the chain of every key
that had been created or deleted since. These took 4 to 17 s, against a target of 200 ms.

## Events

| Option | Verdict |
|---|---|
| Store each file's key order | Not built. 2 to 3 bytes a record, and exact for any range. But a search reads 34 records of each file, and a namespace is no range |
| A sorted list of each file's directories, with their blocks | Not built. The storm has 30,000 in a file, or 3% of its size, and the disk target has a margin of 1% |
| Select a namespace by one range for each resource | Not built. The client would have to discover the resources, including those whose keys are all deleted |
| Merge the chains of a range's keys by their heads in the index | Not built. It suits a descending page, but each page of a catch-up would search all chains again |
| **A Bloom filter of path components for each 16 KiB** | Chosen. One structure serves prefixes and substrings. It follows the footer, where the previous release ignores it |

The filter is stored transposed, so a file costs at most 8 rows of 128 bytes for each component, each with its checksum. It is built when the file is sealed, off the apply goroutine.
`storm-mixed` at a tenth peaks at 383 MB instead of 382. A range inside one directory, or keys without slashes, gain nothing.

Two smaller changes followed. A filtered page ends by its work instead of after 250,000 revisions, which saves 116 round trips behind 29 million. And a key order is built only for the
fourth scan of a span: sorting the active file had been most of a first catch-up of 205 ms.

The first version built the filter of a rewritten file from records whose keys pointed into a reused buffer, and so omitted events after an erasure. Its own test missed that, because
its values did not compress and their files were never rewritten. The crash test found it once blocks were shrunk to 512 bytes. It now has namespaces, and the other test has compressible values.

## Past counts

| Option | Verdict |
|---|---|
| Creations minus deletions for each file and directory | Not built. It needs the list of directories, and gives the count but not the page |
| **The revision at which each key became live, in the index** | Chosen. A bit in a live key, and 4 bytes in a tombstone. A key whose name was reused still needs its chain |

The index file has that revision from cluster version 5. The previous release would report such a file as damaged, and replace the directory, so the manifest then has format 2, which it refuses.
The wider head first made a scan of the index 70% slower, because it was copied twice.

## Results

The first read after a restart, in the engine, as the mean of three on a busy host. `BenchmarkQuietHistory -items 29000000` and `BenchmarkPastList -items 10000000`:

| Read | Before, ms | After, ms |
|---|--:|--:|
| A namespace by substring | 6,884 | 80 |
| Ten versions of a prefix of 40,000 keys | 5,453 | 56 |
| A quiet prefix's catch-up | 16,770 | 69 |
| Count and first page beside 10 million tombstones | 4,435 | 13 |

Through one server, in single runs: `revctl changes -n` 77 ms, the first catch-up 111 ms, and the first page 28 ms. Behind 100 million updates, `revctl history --prefix --limit 10` took 101 ms.
Nothing was measured with a window that exceeds the page cache.

## A window of a day

A day of the encrypted storm is 1.4 TB, or 87,000 files of 16 MiB, and Linux allows 65,530 mappings. Reading the excess through descriptors would have put the newest files on the slow path,
and left a manifest of 29 MB. Instead the size of a file doubles with every 8,192 in the window, up to 128 MiB, which gives 28,000 files by calculation. Such a member needs up to four buffers of
that size, and 1 GB of marks for each TB. The rule was tested with small files only.
