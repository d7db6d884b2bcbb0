# kube-apiserver kept a deleted object after an interrupted RangeStream

Found by an independent model tester (ST6).

## Symptom

A proxy lost its members after the first chunks of a list. kube-apiserver 1.37 then listed an object that was deleted meanwhile, for good.

## Cause

A refused RangeStream ends with Unimplemented, so that kube-apiserver repeats it with Range, which clientv3 retries. That conversion also ran after
chunks, and kube-apiserver appends its second list to the keys that it has.

## Fix

The last step of every RangeStream turns Unimplemented into Unavailable once the response headers are sent, whatever the error's origin. That covers an
upstream server of an earlier release. A relay also no longer passes `client-api-version` on: the next server answered its resumed scan with
Unimplemented, which ended the failover.

The lead on `scanRange` was true. Any error that wrapped `io.EOF`, also the visitor's, ended the range as complete, and nothing compared the keys with the
count. Only the stream's own end does now, and a scan with another number of keys fails with Unavailable.

## Test

`TestRangeStreamNeverEndsWithUnimplementedAfterAChunk` in internal/api; `TestScanFailsIfItsVisitorFailsWithEOF` and `TestScanFailsIfItsStreamLacksKeys` in internal/relay.
