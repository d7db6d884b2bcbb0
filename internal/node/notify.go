package node

import (
	"os"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

const (
	// Without a leader, the process may need others that are started only after it has notified the init system.
	leaderlessNotifyTimeout = 10 * time.Second
	// maxNotifyDelay keeps systemd, whose default timeout is 90 s, from ending a member that is catching up.
	maxNotifyDelay     = time.Minute
	notifyPollInterval = 10 * time.Millisecond
)

// notifyInitSystem reports readiness once the process serves its clients, or after a timeout. It does not block.
func (n *node) notifyInitSystem() {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return
	}
	go func() {
		n.waitUntilServing()
		_, err := daemon.SdNotify(false, daemon.SdNotifyReady)
		if err != nil {
			n.logger.Warn("cannot notify systemd", "error", err)
		}
	}()
}

func (n *node) waitUntilServing() {
	startTime := time.Now()
	for leaderTime := startTime; time.Since(leaderTime) < leaderlessNotifyTimeout && time.Since(startTime) < maxNotifyDelay; time.Sleep(notifyPollInterval) {
		current := n.clientInstance.Load()
		if current == nil {
			continue
		}
		switch member := current.server.GetStatus(); {
		case member.LeaderID == 0:
		case member.IsServing:
			return
		default:
			leaderTime = time.Now()
		}
	}
}
