package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	stopTimeout  = 30 * time.Second
	logTailBytes = 2048
)

// ProcessConfig describes a child process.
type ProcessConfig struct {
	Binary    string
	Arguments []string
	// Environment holds NAME=value variables that are added to the parent's. The parent's ETCD_* variables are not
	// inherited, because they describe another server.
	Environment []string
	// LogPath is the file to which standard output and standard error are appended.
	LogPath string
}

// Process is a child process that does not outlive its parent. It also suits programs that run beside a cluster,
// such as kube-apiserver.
type Process struct {
	// Exited is closed when the process has exited.
	Exited <-chan struct{}

	command *exec.Cmd
	logPath string
	// logOffset is the size of the log before this process started.
	logOffset int64
}

// StartProcess starts a child process.
func StartProcess(config ProcessConfig) (*Process, error) {
	logFile, err := os.OpenFile(config.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	command := exec.Command(config.Binary, config.Arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "ETCD_") })
	command.Env = slices.Concat(inherited, config.Environment)

	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Linux sends the parent-death signal when the forking thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer close(exited)
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // The result is in command.ProcessState.
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return &Process{Exited: exited, command: command, logPath: config.LogPath, logOffset: logOffset}, nil
}

// GetPID returns the process id.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// IsRunning reports whether the process has not exited.
func (p *Process) IsRunning() bool {
	select {
	case <-p.Exited:
		return false
	default:
		return true
	}
}

// SendSignal sends signal to the process. It does nothing if the process has exited.
func (p *Process) SendSignal(signal os.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() error {
	if err := p.SendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.Exited
	return nil
}

// Stop sends SIGTERM and waits for the exit. A process that ignores the signal is killed, which is an error, as is
// a nonzero exit code.
func (p *Process) Stop() error {
	if !p.IsRunning() {
		return nil
	}
	if err := errors.Join(p.SendSignal(syscall.SIGTERM), p.SendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.Exited:
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("pid %d did not exit within %s of SIGTERM", p.GetPID(), stopTimeout), p.Kill())
	}
	if p.WaitForExitCode() > 0 {
		return p.DescribeExit()
	}
	return nil
}

// WaitForExitCode waits for the exit and returns the exit code, or -1 if a signal ended the process.
func (p *Process) WaitForExitCode() int {
	<-p.Exited
	return p.command.ProcessState.ExitCode()
}

// DescribeExit waits for the exit and returns an error with the exit status and the end of this process's output.
func (p *Process) DescribeExit() error {
	<-p.Exited
	return fmt.Errorf("process ended with %s; end of %s:\n%s",
		p.command.ProcessState, p.logPath, readLogTailAfter(p.logPath, p.logOffset, logTailBytes))
}

// ReadLogTail returns the whole lines within the last maxBytes of the file at path, or the text of the read error.
func ReadLogTail(path string, maxBytes int64) string { return readLogTailAfter(path, 0, maxBytes) }

// readLogTailAfter is ReadLogTail without the bytes before minOffset.
func readLogTailAfter(path string, minOffset, maxBytes int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	offset := max(minOffset, size-maxBytes)
	content, err := io.ReadAll(io.NewSectionReader(file, offset, maxBytes))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(content))
	if offset > minOffset {
		tail = tail[strings.IndexByte(tail, '\n')+1:]
	}
	return tail
}
