package apply

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// providerSet describes a resource's live values: the first one, or all.
type providerSet struct {
	// oldestRevisions holds the lowest modification revision of each provider's values.
	oldestRevisions map[string]int64
	isComplete      bool
}

func (s *providerSet) addValue(keyValue *mvccpb.KeyValue) {
	provider := scan.IdentifyProvider(keyValue.Value)
	s.oldestRevisions[provider] = min(cmp.Or(s.oldestRevisions[provider], math.MaxInt64), keyValue.ModRevision)
}

// readFirstValue returns the first live key under prefix, or nil.
func (e *evaluation) readFirstValue(ctx context.Context, prefix string) *mvccpb.KeyValue {
	if e.Err != nil {
		return nil
	}
	var found []*mvccpb.KeyValue
	found, e.Err = e.store.ReadKeys(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithLimit(1)))
	if e.Err != nil {
		return nil
	}
	return found[0]
}

// isReadable reports whether a live value of the resource of ref, of at most maxRevision, has provider. The API
// server's configuration is not in the store, but no list of the resource succeeds without the providers of all live
// values.
func (e *evaluation) isReadable(ctx context.Context, ref kube.Ref, provider string, maxRevision int64) bool {
	prefix := ref.GetResourcePrefix()
	set := e.providers[prefix]
	if set == nil {
		first := e.readFirstValue(ctx, prefix)
		set = &providerSet{oldestRevisions: map[string]int64{}, isComplete: first == nil}
		e.providers[prefix] = set
		if first != nil {
			set.addValue(first)
		}
	}
	isUsed := func() bool { return set.oldestRevisions[provider] != 0 && set.oldestRevisions[provider] <= maxRevision }
	if !isUsed() && !set.isComplete {
		e.ScanLive(ctx, prefix, set.addValue)
		set.isComplete = true
	}
	return isUsed() || provider == scan.IdentityProvider && len(set.oldestRevisions) == 0
}

// CheckEncryption refuses a value that the API server may be unable to read, or that could do harm unseen.
func (e *evaluation) CheckEncryption(ctx context.Context, step *plan.Step) {
	if e.request.ThroughAPI {
		return
	}
	isEncryptedAnew := step.Source.Object != nil && e.store.FindTransformer(step.Key) != nil
	provider, maxRevision := scan.IdentifyProvider(step.Source.Value), int64(math.MaxInt64)
	// A key without a KMS key ID can be replaced under its name. That rewrites all live values, so none is then as old
	// as the source.
	if provider != scan.IdentityProvider && scan.TrimKeyID(provider) == provider {
		maxRevision = step.Source.ModRevision
	}
	switch {
	case isEncryptedAnew:
		e.checkConfiguration(ctx, step)
	case step.Ref.Path == "":
		if step.Source.IsEncrypted() && (!e.request.AllowUnreadable || !e.request.AllowUnchecked) {
			step.SetAction(kube.ActionConflict, "%v, and its key is not under --etcd-prefix %s", step.Source.DecodeErr,
				e.store.Prefix)
		}
		return
	case step.Live != nil && step.Live.ModRevision <= maxRevision && scan.IdentifyProvider(step.Live.Value) == provider ||
		e.isReadable(ctx, step.Ref, provider, maxRevision):
		// Secrets in plain text stay readable while they are migrated to encryption.
		if provider == scan.IdentityProvider && step.Ref.Path == kube.PathSecrets {
			e.checkConfiguration(ctx, step)
		}
	case e.request.AllowUnreadable:
		step.AddDetail("the API server needs the encryption provider %.200q", provider)
	case e.isReadable(ctx, step.Ref, provider, math.MaxInt64):
		step.SetAction(
			kube.ActionConflict,
			"every live %s with %.200q is newer, so that key may have been replaced under its name; "+
				"give --encryption-config or, if it was not, --allow-unreadable",
			step.Ref.GetTypeName(),
			provider,
		)
		return
	default:
		step.SetAction(
			kube.ActionConflict,
			"no live %s uses its encryption provider %.200q, without which every list of that type fails; "+
				"give --allow-unreadable if the API servers still have it",
			step.Ref.GetTypeName(),
			provider,
		)
		return
	}
	if owner := step.PossibleOwner; owner != nil && step.Source.Object == nil {
		risk := fmt.Sprintf("the garbage collector deletes it if its owner is one that gets a new UID, such as %s; "+
			"only --encryption-config updates that reference", owner.Ref)
		// A live object has outlasted the deletion of that owner.
		if step.AddDetail("%s", risk); !e.request.AllowUnchecked && step.Live == nil {
			step.RefuseUnchecked(risk)
		}
	}
	if !e.request.AllowUnchecked && (step.Source.Object == nil || step.Live.IsEncrypted()) {
		risk := e.findUncheckedRisk(ctx, step)
		if risk != "" {
			step.RefuseUnchecked(risk)
		}
	}
}

// findUncheckedRisk returns the reason why the step must not be copied without decoding it, or "".
func (e *evaluation) findUncheckedRisk(ctx context.Context, step *plan.Step) string {
	path, source, live := step.Ref.Path, step.Source, step.Live
	// A deletion request is a put, so an object's first version is not terminating. The content of a Namespace or CRD
	// is read before that deletion began, and the operator chooses the revision of a restore.
	mayBeTerminating := source.Version > 1 && e.request.Undelete &&
		!slices.ContainsFunc(step.Parents, func(parent *plan.Step) bool {
			return parent.Ref.HasContent() && source.ModRevision <= parent.Deleted.BaseRevision
		})
	switch {
	case kinds.AllocationListers[path] != nil:
		return "it cannot be decoded, and another " + step.Ref.GetTypeName() + " may now hold what was allocated to it"
	case kinds.ResourceChecks[path] != nil || kinds.RecreationEdits[path] != nil:
		return "it cannot be decoded, so the rules for a " + step.Ref.GetTypeName() + " cannot be applied"
	case mayBeTerminating:
		return fmt.Sprintf(
			"its last version, of revision %d, may be terminating; use restore with a revision before its deletion began",
			source.ModRevision)
	case slices.Contains(kube.TokenResources, path) && live == nil && !e.request.ReviveCredentials:
		return "it cannot be given a new UID, so its revoked tokens would be valid again; give --encryption-config or --revive-credentials"
	case live != nil && live.CreateRevision != source.CreateRevision:
		return "it has been deleted and created again, and the UIDs cannot be compared"
	case (live != nil || !e.request.Undelete && step.Deleted.GetLastVersion().GetModRevision() != source.ModRevision) && path != kube.PathSecrets && path != kube.PathConfigMaps:
		return "it cannot be decoded, so its generation and status would move backwards"
	}
	for _, container := range step.Ref.ListContainers() {
		if container.Path == kube.PathCRDs &&
			e.GetResult(ctx, container.GetKey()).GetModRevision() > step.ReadRevision {
			return fmt.Sprintf("%s has changed since, and may lack the version in which it is stored", container)
		}
	}
	return ""
}
