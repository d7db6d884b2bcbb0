// Package admission decides which work of a server runs, waits or is refused. See journal/admission.md.
//
// Its one load signal is the queueing delay of the server's own writes, from their proposal to their application. That
// delay includes every resource that a write needs: processors, disks and the network, on this member and on a quorum.
//
// There are three classes of work:
//   - Critical proposals, such as lease renewals, never wait and are not refused for the load.
//   - Foreground writes wait at their proposer while its window is full, so that the log has no long backlog for
//     critical proposals to wait behind. They are refused only in an overload: a long queue that grows while it is served.
//   - Background work is never refused. It gets a share of time that shrinks while writes are delayed, down to a minimum.
//
// The Controller starts no goroutine and has no timer, so that a simulation can run it.
package admission
