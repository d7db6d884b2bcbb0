package node

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// Flags of etcd that have nothing to control here. The suffix "?" marks a flag whose value is optional.
const ignoredFlags = `auth-token backend-batch-interval backend-batch-limit backend-bbolt-freelist-type
	bootstrap-defrag-threshold-megabytes client-cert-file client-key-file compact-hash-check-enabled?
	compact-hash-check-time compaction-batch-limit compaction-sleep-interval corrupt-check-time discovery-cacert
	discovery-cert discovery-dial-timeout discovery-fallback discovery-insecure-skip-tls-verify?
	discovery-insecure-transport? discovery-keepalive-time discovery-keepalive-timeout discovery-key
	discovery-password discovery-proxy discovery-request-timeout discovery-srv-name discovery-user
	distributed-tracing-address distributed-tracing-instance-id distributed-tracing-sampling-rate
	distributed-tracing-service-name downgrade-check-time enable-distributed-tracing? enable-lease-checkpoint?
	enable-lease-checkpoint-persist? enable-v2? enable-v2v3 feature-gates
	initial-corrupt-check? initial-election-tick-advance? logger max-snapshots max-wals memory-mlock? pre-vote?
	proxy-dial-timeout proxy-failure-wait proxy-read-timeout proxy-refresh-interval proxy-write-timeout
	raft-read-timeout raft-write-timeout snapshot-catchup-entries snapshot-count socket-reuse-address?
	stop-grpc-service-on-defrag? strict-reconfig-check? txn-mode-write-with-shared-buffer? unsafe-no-fsync?
	v2-deprecation warning-apply-duration
	cluster-active-size? cluster-remove-delay? cluster-sync-interval? config? force? max-result-buffer?
	max-retry-attempts? peer-election-timeout? peer-heartbeat-interval? retry-interval? snapshot? v? vv?`

// Flags of etcd that would weaken security or change where data is kept if they were ignored, by the advice that
// their refusal gives.
var refusedFlags = map[string]string{
	`run "revstore proxy"`:                   "proxy",
	"list the members in --initial-cluster":  "discovery discovery-endpoints discovery-srv discovery-token",
	`recover with "revctl snapshot restore"`: "force-new-cluster?",
	"the log is kept in --data-dir":          "wal-dir",
}

// compatibilityValue accepts any value if advice is empty, and otherwise only one that turns the flag off.
type compatibilityValue struct{ advice string }

func (v compatibilityValue) Set(value string) error {
	isOn, err := strconv.ParseBool(value)
	if v.advice == "" || value == "" || value == "off" || (err == nil && !isOn) {
		return nil
	}
	return errors.New("revstore does not support this flag of etcd: " + v.advice)
}

func (compatibilityValue) String() string { return "" }
func (compatibilityValue) Type() string   { return "string" }

func registerCompatibilityFlags(flags *pflag.FlagSet) {
	// etcd 3.5 has many flags only with this prefix.
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(strings.TrimPrefix(name, "experimental-"))
	})
	register := func(names, advice string) {
		for _, name := range strings.Fields(names) {
			name, isValueOptional := strings.CutSuffix(name, "?")
			flag := flags.VarPF(compatibilityValue{advice}, name, "", "")
			flag.Hidden = true
			if isValueOptional {
				flag.NoOptDefVal = "true"
			}
		}
	}
	register(ignoredFlags, "")
	for advice, names := range refusedFlags {
		register(names, advice)
	}
}

// ListIgnoredFlags returns the names of the flags that were given and have no effect.
func ListIgnoredFlags(flags *pflag.FlagSet) []string {
	var names []string
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value == (compatibilityValue{}) {
			names = append(names, "--"+flag.Name)
		}
	})
	return names
}
