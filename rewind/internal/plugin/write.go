package plugin

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// maxAttempts bounds the repetitions of a write whose object gets concurrent status updates.
const maxAttempts = 30

// pruneCheckInterval is the maximum age of the last recheckPrunes, which reads the whole namespace, at a deletion.
const pruneCheckInterval = 3 * time.Second

func newUIDTable(steps []*plan.Step) uidTable {
	uids := uidTable{}
	for _, step := range steps {
		if step.Action == kube.ActionCreate {
			uids[step.NewUID] = ""
		}
	}
	return uids
}

// planWriter is the state of ApplyPlan.
type planWriter struct {
	*Gateway
	uids           uidTable
	attachments    []attachment
	progress       apply.Progress
	reportProgress func(apply.Progress)
}

// ApplyPlan implements revctl.Gateway.
func (g *Gateway) ApplyPlan(ctx context.Context, planned *apply.Plan, reportProgress func(apply.Progress)) error {
	steps := planned.ListSteps(kube.Action.IsWrite)
	writer := &planWriter{Gateway: g, uids: newUIDTable(steps), reportProgress: reportProgress}
	writer.progress.TotalCount = len(steps)
	delayIndex := slices.IndexFunc(steps, func(step *plan.Step) bool { return step.IsDelayed })
	var checkTime time.Time
	for index, step := range steps {
		if index == delayIndex {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(kinds.InformerDelay):
			}
		}
		if index == 0 || step.Action == kube.ActionDelete && time.Since(checkTime) > pruneCheckInterval {
			if err := g.recheckPrunes(ctx, planned, steps[index:]); err != nil {
				return err
			}
			checkTime = time.Now()
		}
		if err := writer.writeStep(ctx, step); err != nil {
			return fmt.Errorf("%s %s: %w", step.Action, step.Ref, err)
		}
		if err := writer.attachDependents(ctx); err != nil {
			return err
		}
	}
	return g.readWrittenVersions(ctx, steps)
}

func (w *planWriter) recordRevision(revision int64, isAttachment bool) {
	if w.progress.IsAttachment = isAttachment; !isAttachment {
		w.progress.WrittenCount++
	}
	w.progress.Response = &historypb.RestoreResponse{Revision: revision}
	w.reportProgress(w.progress)
}

func (w *planWriter) writeStep(ctx context.Context, step *plan.Step) (err error) {
	if owners := w.lostOwners[step]; owners != nil {
		w.attachments = append(w.attachments, attachment{step: step, owners: owners, isOnlyWrite: true})
		return nil
	}
	var laterOwners []metav1.OwnerReference
	if step.Action == kube.ActionCreate {
		step.WrittenRevision, laterOwners, err = w.createObject(ctx, step, false)
	} else {
		step.WrittenRevision, step.IsDropped, err = w.changeObject(ctx, step, false,
			func(live *kube.Entry) (apiRequest, error) { return buildChange(step, live, w.uids) })
	}
	switch {
	case err != nil || step.IsDropped:
	case step.WrittenRevision == 0:
		_, _ = fmt.Fprintf(
			w.Warnings,
			"Warning: the API server accepted the update of %q, but changed nothing.\n",
			step.Ref,
		)
	default:
		w.recordRevision(step.WrittenRevision, false)
		if applied := findAppliedObject(step); applied != nil || len(laterOwners) > 0 {
			w.attachments = append(w.attachments, attachment{step: step, owners: laterOwners, applied: applied})
		}
	}
	return err
}

// createObject gives a Service new cluster IPs if its old ones are taken, which neither the view nor a dry run shows.
func (w *planWriter) createObject(
	ctx context.Context,
	step *plan.Step,
	releasesClusterIPs bool,
) (revision int64, laterOwners []metav1.OwnerReference, err error) {
	write, laterOwners, err := buildCreate(step, w.uids, releasesClusterIPs)
	if err != nil {
		return 0, nil, err
	}
	created, err := w.sendRequest(ctx, write, false)
	cause, _ := apierrors.StatusCause(err, metav1.CauseTypeFieldValueInvalid)
	if step.Ref.Path == kube.PathServices && cause.Field == "spec.clusterIPs" && !releasesClusterIPs {
		_, _ = fmt.Fprintf(w.Warnings, "Warning: %q gets a new cluster IP, because its old one is taken.\n", step.Ref)
		return w.createObject(ctx, step, true)
	} else if err != nil {
		return 0, nil, err
	}
	w.uids[step.NewUID] = created.UID
	revision, err = strconv.ParseInt(created.ResourceVersion, 10, 64)
	return revision, laterOwners, err
}

// changeObject sends the result of buildRequest for the live object of step, and repeats that if only a controller has
// updated the object in between. revision is zero if nothing was written. isAbsent is true if the object is gone, and
// step does not need it.
func (g *Gateway) changeObject(
	ctx context.Context,
	step *plan.Step,
	isDryRun bool,
	buildRequest func(live *kube.Entry) (apiRequest, error),
) (revision int64, isAbsent bool, err error) {
	live := step.Live
	for attempt := 1; ; attempt++ {
		if attempt > 1 || live == nil {
			if live, err = g.readLiveVersion(ctx, step); live == nil {
				return 0, err == nil, err
			}
		}
		write, err := buildRequest(live)
		if err != nil {
			return 0, false, err
		}
		written, err := g.sendRequest(ctx, write, isDryRun)
		switch {
		case (apierrors.IsConflict(err) || apierrors.IsNotFound(err)) && attempt < maxAttempts:
			continue
		case err != nil || isDryRun:
			return 0, false, err
		case step.Action == kube.ActionDelete:
			revision, err = g.findNextRevision(ctx, live)
		case written.ResourceVersion != strconv.FormatInt(live.ModRevision, 10):
			revision, err = strconv.ParseInt(written.ResourceVersion, 10, 64)
		}
		return revision, false, err
	}
}

// readLiveVersion fails with client.ErrConflict unless the object is the one that the user has confirmed the plan for.
// It returns nil without an error if the object is gone, and step does not need it.
func (g *Gateway) readLiveVersion(ctx context.Context, step *plan.Step) (*kube.Entry, error) {
	found, err := g.store.ReadKeys(ctx, clientv3.OpGet(step.Key))
	if err != nil {
		return nil, err
	}
	live, createRevision := g.store.NewEntry(ctx, found[0]), step.WrittenRevision
	if step.Live != nil {
		createRevision = step.Live.CreateRevision
	}
	if live != nil && live.Object == nil {
		return nil, fmt.Errorf("rewind-apiserver cannot decode its live version: %w", live.DecodeErr)
	}
	isGone := live == nil || live.IsTerminating() || live.CreateRevision != createRevision
	ignoresUpdates := step.Action == kube.ActionCreate || step.Adopters != nil || step.SelectorService != nil
	switch {
	case isGone && (step.IsOptional || step.Action != kube.ActionUpdate):
		return nil, nil
	case isGone || !ignoresUpdates && !kinds.IsUnchangedSince(step, live, step.Live):
		return nil, fmt.Errorf("%w: it was modified after the plan was made", client.ErrConflict)
	}
	return live, nil
}

// findNextRevision returns the revision of the write that replaced version. The response to a deletion lacks it.
func (g *Gateway) findNextRevision(ctx context.Context, version *kube.Entry) (revision int64, err error) {
	options := client.ListOptions{MinRevision: version.ModRevision + 1}
	for later, err := range g.store.Client.ListVersions(ctx, client.SelectKey(string(version.Key)), options) {
		if err != nil {
			return 0, fmt.Errorf("it was deleted, but the undo command omits that: %w", err)
		}
		revision = later.GetRevision()
	}
	return revision, nil
}

// readWrittenVersions replaces the source of each step with what the API server has stored, so that apply.Plan.Verify
// reports only later changes. It warns of each difference from the plan, such as that of a mutating webhook.
func (g *Gateway) readWrittenVersions(ctx context.Context, steps []*plan.Step) error {
	steps = slices.DeleteFunc(
		steps,
		func(step *plan.Step) bool { return step.WrittenRevision == 0 || step.Source == nil },
	)
	positions := make([]scan.Position, len(steps))
	for index, step := range steps {
		positions[index] = scan.Position{Key: step.Key, Revision: step.WrittenRevision}
	}
	mutatedFields := make([][]string, len(steps))
	err := g.store.ReadPositions(ctx, positions,
		func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			if stored := g.store.NewEntry(ctx, keyValue); stored != nil {
				mutatedFields[index], steps[index].Source = listMutatedFields(steps[index], stored), stored
			}
			return err
		})
	for index, fields := range mutatedFields {
		if len(fields) > 0 {
			_, _ = fmt.Fprintf(g.Warnings, "Warning: the API server stored %q with other values than planned in %q.\n",
				steps[index].Ref, strings.Join(fields, ", "))
		}
	}
	return err
}

// listMutatedFields compares stored with the planned object, apart from its identity and what controllers maintain.
func listMutatedFields(step *plan.Step, stored *kube.Entry) []string {
	planned, err := decodePlannedObject(step)
	if err != nil || stored.Object == nil || step.Adopters != nil {
		return nil
	}
	if planned, err = kube.ReplaceIdentity(step.Key, planned, stored.Object); err == nil {
		planned, err = mergeWithLive(step.Key, planned, stored.Object, false)
	}
	if err != nil {
		return nil // The storage encoding has changed, which is no mutation.
	}
	// convertToManifest removes the labels that have a Job's UID.
	return slices.DeleteFunc(kube.DescribeChange(planned, stored.Object).Fields,
		func(field string) bool { return planned.IsJob() && strings.HasSuffix(field, "controller-uid") })
}
