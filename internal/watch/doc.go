// Package watch delivers the store's changes to watchers, with the semantics of etcd's Watch service.
//
// A watcher is a cursor and a key range; it has no queue. Watchers of the same range share a feed, which lists the
// range's recent events. The Hub appends each published event to the feeds that an interval tree finds for its key,
// and wakes the streams that wait on them. All feeds together are bounded in bytes. A cursor that is older than its
// feed reads from storage, under limits of memory, concurrency and rate, and holds no lock meanwhile.
//
// Guarantees:
//   - A watcher receives every matching event from its start revision on, once and in order, or a compacted response.
//   - A revision is never split between responses, except into adjacent fragments on request.
//   - The header of a response with events, or of its fragments, covers no event that follows it.
//   - A progress response at revision R follows every event up to R of the watchers that it covers, and no later one.
//   - The watchers of a stream take turns, and each turn is bounded in bytes, apart from its last revision.
//   - A current watcher does not wait for the admission or the replay of a lagging one.
//   - A large revision is encoded in parts while it is sent.
//
// Reads from storage run through Config.ScheduleRead, and no result depends on time. The Hub is safe for concurrent
// use. A Stream belongs to one goroutine, which calls Poll after each request and whenever GetWakeChannel is ready.
package watch
