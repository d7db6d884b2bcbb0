package node

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// Flags of etcd that have nothing to control here. The suffix "?" marks a flag whose value is optional.
const ignoredFlags = `auto-compaction-mode auto-compaction-retention backend-batch-interval backend-batch-limit
	backend-bbolt-freelist-type bootstrap-defrag-threshold-megabytes client-cert-file client-key-file
	compact-hash-check-time compaction-batch-limit
	compaction-sleep-interval corrupt-check-time downgrade-check-time enable-grpc-gateway? enable-v2?
	experimental-initial-corrupt-check? feature-gates
	grpc-keepalive-interval grpc-keepalive-min-time grpc-keepalive-timeout initial-election-tick-advance? log-outputs
	logger max-concurrent-streams max-learners max-snapshots max-wals memory-mlock? metrics pre-vote?
	raft-read-timeout raft-write-timeout snapshot-catchup-entries snapshot-count socket-reuse-address?
	socket-reuse-port? strict-reconfig-check? unsafe-no-fsync? v2-deprecation warning-apply-duration
	warning-unary-request-duration`

// Flags of etcd that would weaken security or change where data is kept if they were ignored, by the advice that
// their refusal gives.
var refusedFlags = map[string]string{
	"pass certificate files":                         "auto-tls? peer-auto-tls?",
	"list the members in --initial-cluster":          "discovery discovery-endpoints discovery-srv discovery-token",
	`recover with "revctl snapshot restore"`:         "force-new-cluster?",
	"the log is kept in --data-dir":                  "wal-dir",
	"--listen-client-urls serves both gRPC and HTTP": "listen-client-http-urls",
	"use flags or ETCD_* environment variables":      "config-file",
}

// compatibilityValue accepts any value if advice is empty, and otherwise only one that turns the flag off.
type compatibilityValue struct{ advice string }

func (v compatibilityValue) Set(value string) error {
	if isOn, err := strconv.ParseBool(value); v.advice == "" || value == "" || (err == nil && !isOn) {
		return nil
	}
	return errors.New("revstore does not support this flag of etcd: " + v.advice)
}

func (compatibilityValue) String() string { return "" }
func (compatibilityValue) Type() string   { return "string" }

func registerCompatibilityFlags(flags *pflag.FlagSet) {
	// etcd 3.5 has these flags only with a prefix, and kubeadm passes the first to every image with a lower version.
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "experimental-watch-progress-notify-interval" || name == "experimental-"+skipSANFlag {
			name = strings.TrimPrefix(name, "experimental-")
		}
		return pflag.NormalizedName(name)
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
