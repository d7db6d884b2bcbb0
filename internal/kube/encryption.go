package kube

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// identityProvider is the name that an EncryptionConfiguration gives to storage in plain text.
const identityProvider = "identity"

// kmsKeyIDField is the number of keyID in the EncryptedObject message of KMS v2.
const kmsKeyIDField = 2

// providerNameCount counts the names in PROVIDER:VERSION:KEYNAME.
const providerNameCount = 3

// identifyProvider returns what the API server needs to read value: PROVIDER:VERSION:KEYNAME, and for KMS v2 the key ID.
func identifyProvider(value []byte) string {
	encrypted, isEncrypted := bytes.CutPrefix(value, []byte(encryptedPrefix))
	if !isEncrypted {
		return identityProvider
	}
	parts := bytes.SplitN(encrypted, []byte(":"), providerNameCount+1)
	provider := string(bytes.Join(parts[:min(len(parts), providerNameCount)], []byte(":")))
	if len(parts) > providerNameCount && bytes.HasPrefix(encrypted, []byte("kms:v2:")) {
		for reader := (protofield.Reader{Remaining: parts[providerNameCount]}); reader.ReadField(); {
			if reader.Number == kmsKeyIDField {
				return provider + ":" + string(reader.Bytes)
			}
		}
	}
	return provider
}

// trimKeyID removes the KMS v2 key ID from a result of identifyProvider.
func trimKeyID(provider string) string {
	parts := strings.Split(provider, ":")
	return strings.Join(parts[:min(len(parts), providerNameCount)], ":")
}

// providerSet describes a resource's live values: the first one, or all.
type providerSet struct {
	// oldestRevisions holds the lowest modification revision of each provider's values.
	oldestRevisions map[string]int64
	isComplete      bool
}

func (s *providerSet) addValue(keyValue *mvccpb.KeyValue) {
	provider := identifyProvider(keyValue.Value)
	s.oldestRevisions[provider] = min(cmp.Or(s.oldestRevisions[provider], math.MaxInt64), keyValue.ModRevision)
}

// readFirstValue returns the first live key under prefix, or nil.
func (e *evaluation) readFirstValue(ctx context.Context, prefix string) *mvccpb.KeyValue {
	if e.err != nil {
		return nil
	}
	var found []*mvccpb.KeyValue
	if found, e.err = e.store.readKeys(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithLimit(1))); e.err != nil {
		return nil
	}
	return found[0]
}

// isReadable reports whether a live value of the resource of ref, of at most maxRevision, has provider. The API server's
// configuration is not in the store, but no list of the resource succeeds without the providers of all live values.
func (e *evaluation) isReadable(ctx context.Context, ref Ref, provider string, maxRevision int64) bool {
	prefix := ref.getResourcePrefix()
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
		e.scanLive(ctx, prefix, set.addValue)
		set.isComplete = true
	}
	return isUsed() || provider == identityProvider && len(set.oldestRevisions) == 0
}

func (e *entry) isEncrypted() bool { return e != nil && errors.Is(e.decodeErr, ErrEncrypted) }

// checkEncryption refuses a value that the API server may be unable to read, or that could do harm unseen.
func (e *evaluation) checkEncryption(ctx context.Context, step *Step) {
	isEncryptedAnew := step.source.object != nil && e.store.findTransformer(step.Key) != nil
	provider, maxRevision := identifyProvider(step.source.Value), int64(math.MaxInt64)
	// A key without a KMS key ID can be replaced under its name. That rewrites all live values, so none is then as old as the source.
	if provider != identityProvider && trimKeyID(provider) == provider {
		maxRevision = step.source.ModRevision
	}
	switch {
	case isEncryptedAnew:
		e.checkConfiguration(ctx, step)
	case step.Ref.Path == "":
		if step.source.isEncrypted() && (!e.request.AllowUnreadable || !e.request.AllowUnchecked) {
			step.setAction(ActionConflict, "%v, and its key is not under --etcd-prefix %s", step.source.decodeErr, e.store.Prefix)
		}
		return
	case step.live != nil && step.live.ModRevision <= maxRevision && identifyProvider(step.live.Value) == provider ||
		e.isReadable(ctx, step.Ref, provider, maxRevision):
		// Secrets in plain text stay readable while they are migrated to encryption.
		if provider == identityProvider && step.Ref.Path == pathSecrets {
			e.checkConfiguration(ctx, step)
		}
	case e.request.AllowUnreadable:
		step.addDetail("the API server needs the encryption provider %.200q", provider)
	case e.isReadable(ctx, step.Ref, provider, math.MaxInt64):
		step.setAction(ActionConflict, "every live %s with %.200q is newer, so that key may have been replaced under its name; "+
			"give --encryption-config or, if it was not, --allow-unreadable", step.Ref.GetTypeName(), provider)
		return
	default:
		step.setAction(ActionConflict, "no live %s uses its encryption provider %.200q, without which every list of that type fails; "+
			"give --allow-unreadable if the API servers still have it", step.Ref.GetTypeName(), provider)
		return
	}
	if !e.request.AllowUnchecked && (step.source.object == nil || step.live.isEncrypted()) {
		risk := e.findUncheckedRisk(ctx, step)
		if risk != "" {
			step.refuseUnchecked(risk)
		}
	}
}

func (s *Step) refuseUnchecked(risk string) {
	s.setAction(ActionConflict, "%s; --allow-unchecked accepts that risk", risk)
}

// findUncheckedRisk returns the reason why the step must not be copied without decoding it, or "".
func (e *evaluation) findUncheckedRisk(ctx context.Context, step *Step) string {
	path, source, live := step.Ref.Path, step.source, step.live
	// A deletion request is a put, so an object's first version is not terminating. The content of a Namespace or CRD is
	// read before that deletion began, and the operator chooses the revision of a restore.
	mayBeTerminating := source.Version > 1 && step.isLastVersion
	switch {
	case allocationListers[path] != nil:
		return "it cannot be decoded, and another " + step.Ref.GetTypeName() + " may now hold what was allocated to it"
	case resourceChecks[path] != nil || recreationEdits[path] != nil:
		return "it cannot be decoded, so the rules for a " + step.Ref.GetTypeName() + " cannot be applied"
	case mayBeTerminating:
		return fmt.Sprintf("its last version, of revision %d, may be terminating; use restore with a revision before its deletion began", source.ModRevision)
	case slices.Contains(tokenResources, path) && live == nil && !e.request.ReviveCredentials:
		return "it cannot be given a new UID, so its revoked tokens would be valid again; give --encryption-config or --revive-credentials"
	case live != nil && live.CreateRevision != source.CreateRevision:
		return "it has been deleted and created again, and the UIDs cannot be compared"
	case (live != nil || step.isModified && !e.request.Undelete) && path != pathSecrets && path != pathConfigMaps:
		return "it cannot be decoded, so its generation and status would move backwards"
	}
	for _, container := range step.Ref.listContainers() {
		if container.Path == pathCRDs && e.getResult(ctx, container.GetKey()).getModRevision() > step.readRevision {
			return fmt.Sprintf("%s has changed since, and may lack the version in which it is stored", container)
		}
	}
	return ""
}

// ListRawConflicts returns the keys that a restore of bytes, which follows no other rule, must not write because of
// encryption at rest. It does not include the content of a Namespace or CRD.
func (s *Store) ListRawConflicts(ctx context.Context, request Request) ([]*Step, error) {
	s = NewStore(s.client, s.Prefix) // Stored bytes are copied, so no key applies.
	plan := s.newPlan(request)
	steps, err := plan.listChangedKeys(ctx, request.Selection, request.Undelete, request.Revision, func(string) bool { return false })
	if err != nil {
		return nil, err
	}
	err = s.readSteps(ctx, steps, (*Step).getReadRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		step.source = s.newEntry(ctx, keyValue)
		step.Ref = s.IdentifyKey(step.Key, step.source.getObject())
		if request.Undelete && errors.Is(err, rpctypes.ErrCompacted) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	plan.Steps = slices.DeleteFunc(steps, func(step *Step) bool { return !step.source.isKubernetes() && (step.source != nil || request.Undelete) })
	e := plan.newEvaluation()
	e.err = s.readLiveVersions(ctx, plan.Steps)
	for _, step := range plan.Steps {
		if step.source == nil {
			if step.live.isEncrypted() {
				e.refuseUncheckedDeletion(step)
			}
		} else if step.live == nil || !request.Undelete && !bytes.Equal(step.live.Value, step.source.Value) {
			e.checkEncryption(ctx, step)
		}
	}
	return plan.ListSteps(func(action Action) bool { return action == ActionConflict }), e.err
}
