package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// Server is the restartable process of a Member or a Proxy. Its exported fields are constant.
type Server struct {
	Name          string
	ClientURL     string
	MetricsURL    string // Plain HTTP: /metrics, /livez, /readyz and /health.
	DataDirectory string
	LogPath       string // Standard output and standard error of all runs.

	binary      string
	flags       []string
	environment []string
	syncDelay   time.Duration

	mutex    sync.Mutex // Guards the fields below.
	process  *Process   // Nil before Start, and after Stop or Kill.
	isPaused bool
}

// GetFlags returns the server's command line, without the binary.
func (s *Server) GetFlags() []string { return slices.Clone(s.flags) }

// formatSyncDelayCommand returns the prefix of a command line that adds delay to its syncs. With -D the server keeps the
// process id, and so receives the signals.
func formatSyncDelayCommand(delay time.Duration) []string {
	if delay == 0 {
		return nil
	}
	injection := fmt.Sprintf("inject=fdatasync,fsync:delay_exit=%d", delay.Microseconds())
	return []string{"strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fdatasync,fsync", "-e", injection}
}

// Start starts the server with its original command line, followed by extraFlags. It does not wait until the
// server is ready.
func (s *Server) Start(extraFlags ...string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil && s.process.IsRunning() {
		return fmt.Errorf("start %s: already running with pid %d", s.Name, s.process.GetPID())
	}
	command := slices.Concat(formatSyncDelayCommand(s.syncDelay), []string{s.binary}, s.flags, extraFlags)
	process, err := StartProcess(ProcessConfig{Binary: command[0], Arguments: command[1:], Environment: s.environment, LogPath: s.LogPath})
	if err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	s.process, s.isPaused = process, false
	return nil
}

// Stop ends the server with SIGTERM and waits for its exit. It does nothing if the server is not running.
func (s *Server) Stop() error { return s.endProcess((*Process).Stop) }

// Kill ends the server with SIGKILL and waits for its exit. It does nothing if the server is not running.
func (s *Server) Kill() error { return s.endProcess((*Process).Kill) }

func (s *Server) endProcess(end func(*Process) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	process := s.process
	if process == nil {
		return nil
	}
	s.process, s.isPaused = nil, false
	return end(process)
}

// Restart kills the server if it is running, and starts it again.
func (s *Server) Restart() error {
	err := s.Kill()
	if err != nil {
		return err
	}
	return s.Start()
}

// Wipe kills the server if it is running, and removes its data directory.
func (s *Server) Wipe() error {
	err := s.Kill()
	if err != nil {
		return err
	}
	return os.RemoveAll(s.DataDirectory)
}

// Pause suspends the server with SIGSTOP. On Linux it returns once all of the server's threads have stopped.
func (s *Server) Pause() error { return s.setPaused(true, syscall.SIGSTOP) }

// Resume continues a paused server.
func (s *Server) Resume() error { return s.setPaused(false, syscall.SIGCONT) }

func (s *Server) setPaused(isPaused bool, signal os.Signal) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == nil {
		return fmt.Errorf("send %q to %s: not running", signal, s.Name)
	}
	s.isPaused = isPaused
	err := s.process.SendSignal(signal)
	if err != nil || !isPaused {
		return err
	}
	return waitUntilSuspended(s.process.GetPID())
}

// GetProcess returns the server's process, which may have exited by itself. It returns nil before Start, and after
// Stop or Kill.
func (s *Server) GetProcess() *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.process
}

// GetPID returns the process id, or 0 if the server is not running.
func (s *Server) GetPID() int {
	process := s.GetProcess()
	if process != nil && process.IsRunning() {
		return process.GetPID()
	}
	return 0
}

func (s *Server) isExpectedToRespond() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.process != nil && !s.isPaused
}

// WaitUntilReady waits until the server serves linearizable reads. It fails at once if the process
// exits.
func (s *Server) WaitUntilReady(ctx context.Context) error {
	process := s.GetProcess()
	if process == nil {
		return fmt.Errorf("wait for %s: not running", s.Name)
	}
	for {
		err := s.CheckReady(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-process.Exited:
			return fmt.Errorf("wait for %s: %w", s.Name, process.DescribeExit())
		case <-ctx.Done():
			return fmt.Errorf("wait for %s (log: %s): %w", s.Name, s.LogPath, errors.Join(ctx.Err(), err))
		case <-time.After(pollInterval):
		}
	}
}

// CheckReady probes the server's /readyz endpoint once, without the checks named in excludedChecks.
func (s *Server) CheckReady(ctx context.Context, excludedChecks ...string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	query := url.Values{"exclude": excludedChecks}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.MetricsURL+"/readyz?"+query, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return nil
}
