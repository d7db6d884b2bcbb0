// Package rejoin returns a member to Raft whose disk is not provably the one it last wrote. Such a member may have
// forgotten votes, acknowledgements and membership changes, and messages of its old process may still be in flight.
//
// # Protocol
//
// The member drops all Raft messages and probes its peers until it has a term and a floor, which is a log position. It
// then replicates, votes only for logs at or after the floor, and does not campaign. It is trusted again when its own
// durable log reaches the floor. The floor is not persisted, so a member that restarts midway starts over.
//
// # Safety argument
//
// The fault model is that at most a minority of the voters lacks data at any instant, and that data is lost only across
// a restart. Raft stays safe if the new process X keeps two promises of the old one:
//
//  1. X takes part in no term in which a forgotten vote could still count, and follows no leader that the old process
//     helped to depose.
//  2. X votes for no log that lacks an entry which is, or can still become, committed by a forgotten acknowledgement.
//
// Barrier. If there is a leader, it appends an entry after the probe has arrived, which the probe's random nonce
// proves, and reports the entry once it is committed. X was silent, so a quorum without X holds an entry that is newer
// than the log of any candidate for which the old process voted, and refuses that candidate. X adopts the leader's term,
// which gives (1). Every entry that a forgotten acknowledgement can commit precedes the barrier, which is the floor (2).
//
// Fence. Without a leader, the peers report their durable terms and logs. The reports cover X if every quorum contains a
// reporter that has lost nothing. A trusted reporter is one. So is one of any set of unverified reporters that is larger
// than the minority that may have lost data. A reporter with evidence of its own loss is in no such set.
//
// A pre-vote for term T is granted only from term T-1, so no campaign is more than one term ahead of a quorum, and
// therefore of an intact reporter. The old process thus never took part in the highest reported term plus two, the
// fence term (1). The reporters durably move to it and report again. They now reject every older leader, and they
// intersect every quorum, so an entry of an older term can be committed only if one of them already has it. The most
// recent log among the voters is the floor (2).
//
// No snapshots. Members can be told to assume that no disk returns to a snapshot. A majority of them whose log files show no
// copy, and whose logs end together, then counts as trusted in the reports. They still take part in the fence.
//
// Dropped state. A member that has dropped its storage for a snapshot needs no probe if its log is verified. It keeps that
// log's term and vote (1), and the log's last position, which covers every acknowledgement, is the floor (2). The log
// keeps that position when its entries are removed, so a later process has the same floor.
//
// Loss. An operator can replace the covering set with the reports of all members that are not lost. That gives up (2), so
// the fence term starts a new epoch. Every later leader has such a term, and its first entry makes the revision jump.
// The consensus package's epoch.go keeps the members with given-up entries from affecting the others.
//
// Incarnations. A directory that its member left for another one is verified, and yet lacks what the member has
// promised since. So each process that probes takes a higher incarnation number. Every message of Raft or of this
// protocol carries the highest known number of each member, and a receiver stores them before its next vote,
// acknowledgement or counted report. The quorum of a barrier and the reporters of a fence thus have the new number, and
// every quorum contains one of them. It drops the messages of the earlier incarnation and tells it, which then stops
// and starts unverified. The same members store that the number is active before they admit it, so there are two barriers. Only an active one of another directory
// proves that this one lacks promises, so that its disk cannot be attested. A candidate that learns a number abandons its campaign, and a member that probes starts a new
// round.
//
// The argument rests on five further rules:
//
//   - A fetched snapshot has at least the membership that the leader had applied when the transfer began. A process that
//     starts from it therefore does not take earlier voters for a covering set. Earlier releases lack this rule.
//   - The covered quorums are those of the newest applied membership in any report, of every later change in any
//     reporter's log, and of the voters before the last change, which members that have not applied it still use.
//   - Those rules can be outdated, if everyone who reports has lost the later ones. So the minority is that of one more
//     voter, or of the voters that the unverified reporters knew when they became untrusted. They store that number, because
//     a catch-up can end where the voters were fewer. A member that has lost its whole log assumes the maximum.
//   - The first report of each untrusted process renews the nonce. All counted reporters were then running when the nonce
//     was chosen, so those that lack data lacked it at one instant, and are a minority.
//   - A leader appends nothing behind an uncommitted configuration change. So a member that does not know of its
//     promotion was never counted in a commit, and its log, with which it cannot campaign, is left out of the floor.
//
// A record of absent voters narrows the quorums, and the fence covers only the narrowed ones. Two properties keep that
// safe, and neither depends on time:
//
//   - The record is a configuration change like any other, so it may be made at any moment. The same holds for
//     clearing it. The silence or stalled log for which a leader makes it, the peers' reports of these, and the indirect
//     pings that prevent or clear it, decide only which later failure causes a wait.
//   - A campaign and the leadership that follows it count one set of absent voters, which only grows and never exceeds
//     what a quorum may contain. Raft keeps a counted acknowledgement for the whole term, so a leader never exchanges a
//     voter of that set, even a stalled one. It steps down, and the next term starts with an empty set. Excluding the
//     stalled voter from that term only drops messages.
//
// The consensus package's intercept.go enforces the rules on Raft's messages. journal/rejoin-protocol.md has the
// alternatives and their counterexamples.
package rejoin
