# Range responses held twice the memory that they were charged

**Found by** an independent model tester (area: stress). It was the largest allocation in 21 of 41 heaps of `test/resources`.

**How it showed.** Unread lists of values of 128 KiB were charged 202 MiB, while the live heap was 451 MiB.

**Cause.** The pooled buffers had powers of two as sizes, and a key that did not fit the remainder of a buffer started another. A value of 128 KiB with its key occupied 256 KiB, and the charge was its length. `Codec.Marshal` rounded up in the same way.

**Fix.** A key continues in the next buffer, so all but the last are full, and that one is at most an eighth of the response larger than needed. The pool has four sizes for each power of two, which bounds the excess of any other message by a quarter.

**Cost.** A key that crosses a buffer is copied once more.

**Tests.** `TestRangeResponseRetainsLittleMoreThanItsSize` and `TestEncodedMessageRetainsLittleMoreThanItsSize` in `internal/wire`. The second allowed twice the size before.
