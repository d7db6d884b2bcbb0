package localcluster

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilSuspended waits until the child has stopped or exited, and leaves its state for exec.Cmd to collect.
func waitUntilSuspended(pid int) error {
	for {
		switch err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); {
		case errors.Is(err, unix.ECHILD):
			return nil
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
}
