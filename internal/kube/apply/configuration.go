package apply

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// isWriteKeyInUse reports whether a live value shows that the API servers still have the key with which revctl encrypts
// the resource of ref, and which IdentifyProvider describes as provider. Other resources count if that one has no
// value.
func (e *evaluation) isWriteKeyInUse(ctx context.Context, ref kube.Ref, provider string) bool {
	prefix := ref.GetResourcePrefix()
	isConfirmed, isCached := e.confirmedKeys[prefix]
	if isCached {
		return isConfirmed
	}
	addEvidence := func(keyValue *mvccpb.KeyValue) {
		// The KMS plugin, which revctl shares with the API servers, decrypts under all of its key IDs.
		isConfirmed = isConfirmed ||
			keyValue != nil && scan.TrimKeyID(scan.IdentifyProvider(keyValue.Value)) == scan.TrimKeyID(provider) &&
				e.store.NewEntry(ctx, keyValue).Object != nil && (scan.TrimKeyID(provider) != provider || e.store.HasWriteKey(ctx, keyValue))
	}
	first := e.readFirstValue(ctx, prefix)
	if addEvidence(first); first != nil && !isConfirmed {
		e.ScanLive(ctx, prefix, addEvidence)
	} else if first == nil && e.Err == nil {
		var others []kube.Ref
		others, e.Err = e.store.ListFirstRefs(ctx, ref.Prefix, 0)
		for index := 0; index < len(others) && !isConfirmed; index++ {
			addEvidence(e.readFirstValue(ctx, others[index].GetResourcePrefix()))
		}
	}
	if e.Err == nil {
		e.confirmedKeys[prefix] = isConfirmed
	}
	return isConfirmed
}

// readNewestVersion returns the cluster's last put of the resource of ref, which shows how the API servers store it, or
// nil.
func (e *evaluation) readNewestVersion(ctx context.Context, ref kube.Ref) *kube.Entry {
	prefix := ref.GetResourcePrefix()
	newest, isCached := e.newestVersions[prefix]
	if isCached || e.Err != nil {
		return newest
	}
	newest, e.Err = e.store.ReadNewestPut(ctx, prefix)
	e.newestVersions[prefix] = newest
	return newest
}

// checkConfiguration refuses to write a decoded object if stored values show that the EncryptionConfiguration is not
// the one that the API servers use now.
func (e *evaluation) checkConfiguration(ctx context.Context, step *plan.Step) {
	sample, err := e.store.EncryptValue(ctx, step.Key, []byte(kube.ProtobufPrefix))
	if err != nil {
		e.Err = err
		return
	}
	newest := e.readNewestVersion(ctx, step.Ref)
	if newest == nil {
		newest = step.Source
	}
	provider, newestProvider := scan.IdentifyProvider(sample), scan.IdentifyProvider(newest.Value)
	var mismatch string
	switch {
	case newest.IsEncrypted() && e.store.Transformers != nil:
		mismatch = "cannot decrypt it"
	case provider == scan.IdentityProvider && newestProvider == scan.IdentityProvider:
		return
	case provider == scan.IdentityProvider:
		mismatch = "would write plain text"
	// A KMS plugin chooses a new key ID, but never returns to that of the source.
	case provider != newestProvider && provider == scan.IdentifyProvider(step.Source.Value) && !e.isReadable(ctx, step.Ref, provider, math.MaxInt64),
		!e.isWriteKeyInUse(ctx, step.Ref, provider):
		mismatch = fmt.Sprintf("would write with %.200q, and no live value shows that the API servers have that key",
			provider)
	default:
		return
	}
	reason := fmt.Sprintf("the last %s was written with %.200q, but revctl %s", step.Ref.GetTypeName(), newestProvider,
		mismatch)
	if e.request.AllowUnreadable {
		step.AddDetail("%s", reason)
	} else {
		step.SetAction(kube.ActionConflict,
			"%s; give the API servers' current file as --encryption-config or, if you did, --allow-unreadable", reason)
	}
}
