package outlier

import "time"

// A member that sheds its clients for lack of processors, and is minPausedLag behind, applies nothing until it has
// refused no call for trialTimeout, within the first maxApplyPause of shedding.
const (
	minPausedLag  = 2 * slotDuration
	trialTimeout  = 3 * slotDuration
	maxApplyPause = 2 * time.Second
)

// PausesApply reports that this member should leave its processors to the connections of the clients that it sheds. Each
// step of that would otherwise wait for seconds behind a backlog which the member cannot work off anyway.
func (j *Judge) PausesApply() bool { return j.now < j.applyPauseEndTime }

func (j *Judge) updateApplyPause(lag time.Duration, hasRefusedCall bool) {
	if !j.verdict.ShedsClients {
		j.shedStartTime, j.applyPauseEndTime = j.now, 0
	} else if j.cause == CauseCPU && lag >= minPausedLag && hasRefusedCall {
		j.applyPauseEndTime = min(j.now+trialTimeout, j.shedStartTime+maxApplyPause)
	}
}
