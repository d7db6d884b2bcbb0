package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// Member is one server of a Cluster. Its exported fields are constant.
type Member struct {
	Index         int
	Name          string
	ClientURL     string
	PeerURL       string // The advertised URL.
	MetricsURL    string // Plain HTTP: /metrics, /livez, /readyz and /health.
	DataDirectory string
	LogPath       string // Standard output and standard error of all runs.

	listenPeerURL string
	cluster       *Cluster
	flags         []string

	mutex    sync.Mutex // Guards the fields below.
	process  *Process   // Nil before Start, and after Stop or Kill.
	isPaused bool
}

// GetFlags returns the member's command line, without the binary.
func (m *Member) GetFlags() []string { return slices.Clone(m.flags) }

// Start starts the member with its original command line, followed by extraFlags. It does not wait until the
// member is ready.
func (m *Member) Start(extraFlags ...string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil && m.process.IsRunning() {
		return fmt.Errorf("start %s: already running with pid %d", m.Name, m.process.GetPID())
	}
	process, err := StartProcess(ProcessConfig{
		Binary:      m.cluster.config.Binary,
		Arguments:   slices.Concat(m.flags, extraFlags),
		Environment: m.cluster.config.Environment,
		LogPath:     m.LogPath,
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	m.process, m.isPaused = process, false
	return nil
}

// Stop ends the member with SIGTERM and waits for its exit. It does nothing if the member is not running.
func (m *Member) Stop() error { return m.endProcess((*Process).Stop) }

// Kill ends the member with SIGKILL and waits for its exit. It does nothing if the member is not running.
func (m *Member) Kill() error { return m.endProcess((*Process).Kill) }

func (m *Member) endProcess(end func(*Process) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	process := m.process
	if process == nil {
		return nil
	}
	m.process, m.isPaused = nil, false
	return end(process)
}

// Restart kills the member if it is running, and starts it again.
func (m *Member) Restart() error {
	if err := m.Kill(); err != nil {
		return err
	}
	return m.Start()
}

// Pause suspends the member with SIGSTOP. On Linux it returns once all of the member's threads have stopped.
func (m *Member) Pause() error { return m.setPaused(true, syscall.SIGSTOP) }

// Resume continues a paused member.
func (m *Member) Resume() error { return m.setPaused(false, syscall.SIGCONT) }

func (m *Member) setPaused(isPaused bool, signal os.Signal) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process == nil {
		return fmt.Errorf("send %q to %s: not running", signal, m.Name)
	}
	m.isPaused = isPaused
	if err := m.process.SendSignal(signal); err != nil || !isPaused {
		return err
	}
	return waitUntilSuspended(m.process.GetPID())
}

// GetProcess returns the member's process, which may have exited by itself. It returns nil before Start, and after
// Stop or Kill.
func (m *Member) GetProcess() *Process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

// GetPID returns the process id, or 0 if the member is not running.
func (m *Member) GetPID() int {
	if process := m.GetProcess(); process != nil && process.IsRunning() {
		return process.GetPID()
	}
	return 0
}

func (m *Member) isExpectedToRespond() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process != nil && !m.isPaused
}

// GetStatus returns the member's own view of the cluster.
func (m *Member) GetStatus(ctx context.Context) (*clientv3.StatusResponse, error) {
	// The client waits for a connection, so a dead member would cost the whole timeout.
	if m.GetPID() == 0 {
		return nil, fmt.Errorf("get status of %s: not running", m.Name)
	}
	client, err := m.cluster.NewClient(m)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.Status(ctx, m.ClientURL)
}

// WaitUntilReady waits until the member is a voter that serves linearizable reads. It fails at once if the process
// exits.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	process := m.GetProcess()
	if process == nil {
		return fmt.Errorf("wait for %s: not running", m.Name)
	}
	for {
		err := m.CheckReady(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-process.Exited:
			return fmt.Errorf("wait for %s: %w", m.Name, process.DescribeExit())
		case <-ctx.Done():
			return fmt.Errorf("wait for %s (log: %s): %w", m.Name, m.LogPath, errors.Join(ctx.Err(), err))
		case <-time.After(pollInterval):
		}
	}
}

// CheckReady probes the member's /readyz endpoint once.
func (m *Member) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.MetricsURL+"/readyz", nil)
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
