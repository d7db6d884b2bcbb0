package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// healthCheck is one condition of /livez or /readyz. Its name is etcd's.
type healthCheck struct {
	name string
	run  func(context.Context) error
}

func (s *service) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	localRead := healthCheck{"serializable_read", s.checkLocalRead}
	for path, checks := range map[string][]healthCheck{
		"/livez": {localRead},
		"/readyz": {
			{"data_corruption", s.checkCorruption},
			localRead,
			{"linearizable_read", s.checkLinearizableRead},
			{"non_learner", s.checkVoter},
		},
	} {
		mux.Handle("GET "+path, newCheckHandler(checks...))
		for _, check := range checks {
			mux.Handle("GET "+path+"/"+check.name, newCheckHandler(check))
		}
	}
	mux.HandleFunc("GET /health", s.serveHealth)
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, version.Versions{Server: EtcdVersion, Cluster: etcdClusterVersion, Storage: etcdClusterVersion})
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}))
	return mux
}

// newCheckHandler runs checks, except those named by an exclude parameter. It lists them on failure or with verbose.
func newCheckHandler(checks ...healthCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		var report strings.Builder
		hasFailed := false
		for _, check := range checks {
			if slices.Contains(query["exclude"], check.name) {
				continue
			}
			if err := check.run(request.Context()); err != nil {
				hasFailed = true
				fmt.Fprintf(&report, "[-]%s failed: %v\n", check.name, rpctypes.ErrorDesc(err))
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", check.name)
			}
		}
		if hasFailed {
			http.Error(writer, report.String(), http.StatusServiceUnavailable)
			return
		}
		if query.Has("verbose") {
			fmt.Fprint(writer, report.String())
		}
		fmt.Fprintln(writer, "ok")
	}
}

// checkLocalRead passes while the member is catching up: restarting it then would only delay its return. A proxy
// holds only the watched ranges, so it has no key that it can always read.
func (s *service) checkLocalRead(context.Context) error {
	if s.Proxy != nil || !s.Backend.GetStatus().IsServing {
		return nil
	}
	_, err := s.Backend.GetStore().Range(&pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	return err
}

func (s *service) checkLinearizableRead(ctx context.Context) error {
	switch member := s.Backend.GetStatus(); {
	case !member.IsServing:
		return errNotServing
	case member.LeaderID == 0:
		return rpctypes.ErrGRPCNoLeader
	}
	return s.prepareRead(ctx, false)
}

func (s *service) checkCorruption(context.Context) error {
	for _, alarm := range s.Backend.GetStore().GetAlarms() {
		if alarm.Type == pb.AlarmType_CORRUPT && alarm.MemberID == s.Backend.GetStatus().MemberID {
			return errors.New("alarm activated: CORRUPT")
		}
	}
	return nil
}

func (s *service) checkVoter(context.Context) error {
	if s.Backend.GetStatus().IsLearner {
		return errors.New("member is a learner")
	}
	return nil
}

func (s *service) serveHealth(writer http.ResponseWriter, request *http.Request) {
	reason := s.findHealthProblem(request)
	statusCode := http.StatusOK
	if reason != "" {
		statusCode = http.StatusServiceUnavailable
	}
	writeJSON(writer, statusCode, map[string]string{"health": strconv.FormatBool(reason == ""), "reason": reason})
}

// findHealthProblem returns the reason that /health reports, or "" if the member is healthy.
func (s *service) findHealthProblem(request *http.Request) string {
	query := request.URL.Query()
	alarmTypes, alarmErr := s.listAlarmTypes(request.Context())
	for _, alarmType := range alarmTypes {
		if !slices.Contains(query["exclude"], alarmType.String()) {
			return "ALARM " + alarmType.String()
		}
	}
	check := s.checkLinearizableRead
	switch {
	case query.Get("serializable") == "true":
		check = s.checkLocalRead
	case s.Backend.GetStatus().LeaderID == 0:
		return "RAFT NO LEADER"
	case alarmErr != nil:
		return "ALARM ERROR:" + rpctypes.ErrorDesc(alarmErr)
	}
	if err := check(request.Context()); err != nil {
		return "RANGE ERROR:" + rpctypes.ErrorDesc(err)
	}
	return ""
}

// listAlarmTypes asks the upstream server if this is a proxy, whose store has no alarms.
func (s *service) listAlarmTypes(ctx context.Context) (alarmTypes []pb.AlarmType, err error) {
	for _, alarm := range s.Backend.GetStore().GetAlarms() {
		alarmTypes = append(alarmTypes, alarm.Type)
	}
	if s.Proxy == nil || s.Backend.GetStatus().LeaderID == 0 {
		return alarmTypes, nil
	}
	encoded, err := s.Forwarder.ForwardUnary(
		rpcmeta.WithOwnCall(ctx), pb.Maintenance_Alarm_FullMethodName, &pb.AlarmRequest{}, true, mvcc.UnaccountedBytes)
	if err != nil {
		return nil, err
	}
	defer encoded.Free()
	var response pb.AlarmResponse
	err = wire.Codec{}.Unmarshal(encoded, &response)
	for _, alarm := range response.Alarms {
		alarmTypes = append(alarmTypes, alarm.Alarm)
	}
	return alarmTypes, err
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // An error means that the client has disconnected.
}
