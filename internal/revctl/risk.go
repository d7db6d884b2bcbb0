package revctl

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
)

// riskFlag accepts an effect that a restore avoids or refuses by default.
type riskFlag struct {
	name  string
	isSet *bool
	usage string
}

func listRiskFlags(request *kube.Request) []riskFlag {
	return []riskFlag{
		{"revive-credentials", &request.ReviveCredentials, "keep the UIDs that tokens name and restore token Secrets, which makes revoked tokens valid again"},
		{"repeat-work", &request.RepeatWork, "repeat the work that a deletion may have interrupted; in a restore, also give Jobs, CronJobs, Pods " +
			"and custom resources without a status subresource their old status"},
		{"keep-outcome", &request.KeepOutcome, "keep the recorded result of the work that a deletion may have interrupted"},
		{"allow-unchecked", &request.AllowUnchecked, "write or delete encrypted values although they may be terminating, duplicate an address or break another rule"},
		{"allow-unreadable", &request.AllowUnreadable, "write values whose encryption key the API servers may lack, which would fail every list of their type"},
	}
}

func registerRiskFlags(flags *pflag.FlagSet, request *kube.Request) {
	for _, flag := range listRiskFlags(request) {
		flags.BoolVar(flag.isSet, flag.name, false, flag.usage)
	}
}

func listRiskArguments(request kube.Request) (arguments []string) {
	for _, flag := range listRiskFlags(&request) {
		if *flag.isSet {
			arguments = append(arguments, "--"+flag.name)
		}
	}
	return arguments
}

// restoreRaw is restoreBytes for a target that may hold Kubernetes objects. Only the rules on encryption apply.
func (a *app) restoreRaw(ctx context.Context, selected *target, options restoreOptions, guardRevision int64) error {
	conflicts, err := apply.ListRawConflicts(ctx, a.store, options.request)
	if err != nil {
		return fmt.Errorf("plan the restore: %w", err)
	}
	plan := &apply.Plan{Steps: conflicts}
	if len(conflicts) == 0 && !apply.NeedsPlan(a.store, options.request) {
		return a.restoreBytes(ctx, selected, options, guardRevision)
	}
	if len(conflicts) == 0 {
		options.request.CopyAll = true
		plan, err = apply.PlanRestore(ctx, a.store, options.request, time.Now)
		if err != nil {
			return fmt.Errorf("plan the restore: %w", err)
		}
	}
	return a.restoreObjects(ctx, selected, options, plan)
}
