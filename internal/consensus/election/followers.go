package election

import "time"

// Followers records when each member last answered the leader of one term.
type Followers struct {
	leaderID  uint64
	startTime time.Duration
	responses map[uint64]response
}

type response struct {
	time        time.Duration
	isConnected bool
}

// NewFollowers returns the record of a term that leaderID began to lead at now.
func NewFollowers(leaderID uint64, now time.Duration) *Followers {
	return &Followers{leaderID: leaderID, startTime: now, responses: map[uint64]response{}}
}

// RecordResponse records an answer of member id.
func (f *Followers) RecordResponse(id uint64, now time.Duration) {
	f.responses[id] = response{now, true}
}

// RecordDisconnect makes member id inactive until its next answer.
func (f *Followers) RecordDisconnect(id uint64) {
	f.responses[id] = response{time: f.responses[id].time}
}

// IsActive reports whether member id is the leader, or is connected and has answered within window.
func (f *Followers) IsActive(id uint64, now, window time.Duration) bool {
	return id == f.leaderID || f.responses[id].isConnected && f.GetSilence(id, now) <= window
}

// GetSilence returns the time since the last answer of member id, or since the start of the term.
func (f *Followers) GetSilence(id uint64, now time.Duration) time.Duration {
	if id == f.leaderID {
		return 0
	}
	return now - max(f.startTime, f.responses[id].time)
}
