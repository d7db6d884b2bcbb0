package proposal

// ForwardPacer lets a follower's proposals accumulate while the leader could not append them. Each message costs the
// leader a wake-up, unless it shares a packet with an acknowledgement. See journal/replication-cost.md.
type ForwardPacer struct{ durableIndex, commitIndex uint64 }

// ShouldHold is called with the follower's log indexes after each of its inputs. It is true while the leader's pipeline
// is full, until the follower's next log sync ends or the next entry commits, and so needs no timer.
func (p *ForwardPacer) ShouldHold(lastIndex, durableIndex, commitIndex uint64) bool {
	previous := *p
	*p = ForwardPacer{durableIndex, commitIndex}
	// A disk that has fallen behind the commits must not delay proposals.
	isAcknowledgementNear := durableIndex < lastIndex && durableIndex+1 >= commitIndex
	return lastIndex-commitIndex >= maxUncommittedEntryCount && isAcknowledgementNear && *p == previous
}
