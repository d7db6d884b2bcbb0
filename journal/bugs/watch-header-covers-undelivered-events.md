# The header of a watch response covered undelivered events

Found by an independent model tester (ST7).

## Symptom

Behind `etcd grpc-proxy`, a watcher that started 400 revisions back received 17 events, and no error.

## Cause

Each response named the store's revision, also if the watcher's turn had ended before it. The gRPC proxy takes the header for the watcher's position, and
merged it into a current one.

## Fix

A header names the last revision that its response completes: the hub's if the watcher is then current, and otherwise that before its cursor. Members,
proxies and the gateway share this code.

The fragments of one response keep one header, as on etcd. A lower one on the early fragments was considered, but clientv3 joins them under the first
fragment's header, which would then precede its own events.

## Test

`TestStreamsMatchModel` in internal/watch now requires that every event up to a header has been delivered. It had checked only that no event exceeded the
header. `TestLateSubscriberLeavesFewEventsToTheNextBlock` expected the wrong header, 13 on the events up to 11.
