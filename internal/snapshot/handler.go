package snapshot

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// Path is where a Handler is mounted on the peer listener.
const Path = "/revstore/snapshot"

const (
	defaultIdleTimeout = 30 * time.Second
	// maxSessionCount bounds the number of pinned snapshots.
	maxSessionCount = 16
	sourceCountBits = 3
)

// HandlerConfig configures a Handler. Only ClusterID is required.
type HandlerConfig struct {
	ClusterID uint64
	// Admission paces all transfers. The default is a controller that sees no writes.
	Admission *admission.Controller
	// IdleTimeout releases the snapshot of a receiver that makes no progress. The default is 30 s.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Handler serves the snapshots of a provider to HTTP sources.
type Handler struct {
	source Source
	config HandlerConfig

	mutex    sync.Mutex
	sessions map[string]*servedSession // nil after Close
}

type servedSession struct {
	Session
	manifest  Manifest
	idleTimer *time.Timer
	// referenceCount counts the entry in Handler.sessions and the requests in progress. Handler.mutex guards it.
	referenceCount int
}

// NewHandler returns a handler that the caller must close.
func NewHandler(provider Provider, config HandlerConfig) *Handler {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Admission = cmp.Or(config.Admission, admission.NewController(admission.Config{}))
	return &Handler{
		source:   NewLocalSource(provider),
		config:   config,
		sessions: map[string]*servedSession{},
	}
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	if actual, expected := query.Get("cluster"), types.ID(h.config.ClusterID).String(); actual != expected {
		http.Error(response, fmt.Sprintf("cluster id is %q, expected %q", actual, expected), http.StatusPreconditionFailed)
		return
	}
	switch request.Method {
	case http.MethodPost:
		h.serveManifest(response, request)
	case http.MethodGet:
		h.serveFile(response, request)
	case http.MethodDelete:
		h.endSession(query.Get("session"))
	default:
		http.Error(response, "method must be POST, GET or DELETE", http.StatusMethodNotAllowed)
	}
}

func (h *Handler) serveManifest(response http.ResponseWriter, request *http.Request) {
	minIndex, err := strconv.ParseUint(request.URL.Query().Get("min_index"), 10, 64)
	if err != nil {
		http.Error(response, "min_index: "+err.Error(), http.StatusBadRequest)
		return
	}
	session, err := h.source.OpenSession(request.Context(), minIndex)
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	manifest := session.GetManifest()
	manifest.SessionID = rand.Text()
	if !h.addSession(&servedSession{Session: session, manifest: manifest, referenceCount: 1}) {
		session.Close()
		http.Error(response, "member is stopping or serves too many snapshots", http.StatusServiceUnavailable)
		return
	}
	encoded, err := json.Marshal(manifest)
	if err == nil {
		err = h.sendFrame(response, encoded)
	}
	if err != nil {
		h.config.Logger.Warn("failed to send snapshot manifest", "receiver", request.RemoteAddr, "error", err)
		h.endSession(manifest.SessionID)
	}
}

func (h *Handler) serveFile(response http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	session := h.acquireSession(query.Get("session"))
	if session == nil {
		http.Error(response, "snapshot session has ended", http.StatusNotFound)
		return
	}
	defer h.releaseSession(session)
	files, name := session.manifest.Files, query.Get("file")
	fileIndex := slices.IndexFunc(files, func(file File) bool { return file.Name == name })
	offset, err := strconv.ParseInt(query.Get("offset"), 10, 64)
	if fileIndex < 0 || err != nil || offset < 0 || offset > files[fileIndex].SizeBytes {
		http.Error(response, fmt.Sprintf("snapshot has no file %q with offset %q", name, query.Get("offset")), http.StatusBadRequest)
		return
	}
	// The sources of one receiver divide the rate that a single one would keep up while it delays its writes.
	sourceCount, _ := strconv.ParseUint(query.Get("source_count"), 10, sourceCountBits) // Earlier releases omit it.
	err = session.ReadFile(request.Context(), files[fileIndex], offset, func(chunk []byte) error {
		h.config.Admission.WaitToSend(admission.Snapshot, len(chunk)*max(1, int(sourceCount)))
		session.idleTimer.Reset(h.config.IdleTimeout)
		return h.sendFrame(response, chunk)
	})
	if err != nil && request.Context().Err() == nil {
		h.config.Logger.Warn("failed to send snapshot file", "receiver", request.RemoteAddr, "file", name, "error", err)
	}
}

// sendFrame has a deadline, so that a receiver that stops reading does not pin the snapshot.
func (h *Handler) sendFrame(response http.ResponseWriter, payload []byte) error {
	if err := http.NewResponseController(response).SetWriteDeadline(time.Now().Add(h.config.IdleTimeout)); err != nil {
		return err
	}
	return writeFrame(response, payload)
}

func (h *Handler) addSession(session *servedSession) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sessions == nil || len(h.sessions) == maxSessionCount {
		return false
	}
	h.sessions[session.manifest.SessionID] = session
	session.idleTimer = time.AfterFunc(h.config.IdleTimeout, func() { h.endSession(session.manifest.SessionID) })
	return true
}

func (h *Handler) acquireSession(sessionID string) *servedSession {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	session := h.sessions[sessionID]
	if session != nil {
		session.referenceCount++
	}
	return session
}

func (h *Handler) releaseSession(session *servedSession) {
	h.mutex.Lock()
	session.referenceCount--
	isUnused := session.referenceCount == 0
	h.mutex.Unlock()
	if isUnused {
		session.idleTimer.Stop()
		session.Close()
	}
}

func (h *Handler) endSession(sessionID string) {
	h.mutex.Lock()
	session := h.sessions[sessionID]
	delete(h.sessions, sessionID)
	h.mutex.Unlock()
	if session != nil {
		h.releaseSession(session)
	}
}

// Close refuses new sessions and releases every snapshot as soon as no request reads it.
func (h *Handler) Close() {
	h.mutex.Lock()
	sessions := h.sessions
	h.sessions = nil
	h.mutex.Unlock()
	for _, session := range sessions {
		h.releaseSession(session)
	}
}
