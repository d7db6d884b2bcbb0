package kube

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// podNamePrefixLength is a number of leading bytes of a Job's name that the truncation of its Pods' names never removes.
const podNamePrefixLength = 40

var (
	fieldCompletedIndexes   = field{"completedIndexes", 7}
	fieldUncountedSucceeded = field{"succeeded", 1}
)

// addUncountedSuccesses records, in the status of an unfinished Job, the succeeded Pods that its controller has not
// counted and cannot adopt, because they are deleted or terminating. A running one among those makes the step a conflict.
func (e *evaluation) addUncountedSuccesses(ctx context.Context, step *Step, recreated *document) {
	if !step.source.object.isJob() || !step.Action.IsWrite() || e.request.RepeatWork || step.isLatestExpired || e.err != nil {
		return
	}
	baseline := cmp.Or(step.uninterruptedJob, step.getLatest())
	if !isCountingPods(baseline) || hasJobCondition(baseline.object, batchv1.JobFailureTarget) || hasJobSucceeded(step.getLatest().object) {
		return
	}
	var pods []*Step
	pods, e.err = e.listUncountedPods(ctx, step, baseline)
	job := convertEntry[batchv1.Job](step.getLatest())
	uids, indexes := slices.Clone(getUncountedPods(step.getLatest()).Succeeded), job.Status.CompletedIndexes
	successCount := 0
	for _, uncounted := range pods {
		switch pod := convertEntry[corev1.Pod](uncounted.source); {
		case pod.Status.Phase == corev1.PodRunning && uncounted.live != nil:
			step.setAction(ActionConflict, "pod/%s is terminating and can still succeed; repeat the command when it is gone, or give --repeat-work", pod.Name)
			return
		case pod.Status.Phase == corev1.PodSucceeded:
			uids, indexes = append(uids, pod.UID), insertCompletedIndex(indexes, pod.Annotations[batchv1.JobCompletionIndexAnnotation])
			successCount++
		}
	}
	isIndexed := job.Spec.CompletionMode != nil && *job.Spec.CompletionMode == batchv1.IndexedCompletion
	if successCount == 0 || isIndexed && indexes == job.Status.CompletedIndexes {
		return
	}
	status := recreated.openMessage(recreated.body, recreated.status)
	if isIndexed {
		status.setField(fieldCompletedIndexes, [][]byte{recreated.encodeString(fieldCompletedIndexes, indexes)})
	} else {
		recreated.setUncountedSuccesses(status, uids)
	}
	recreated.setMessage(recreated.body, recreated.status, status)
	step.addDetail("counts the success of %d of its deleted Pods; --repeat-work runs them again", successCount)
}

func getUncountedPods(job *entry) *batchv1.UncountedTerminatedPods {
	return cmp.Or(convertEntry[batchv1.Job](job).Status.UncountedTerminatedPods, &batchv1.UncountedTerminatedPods{})
}

// setUncountedSuccesses sets uncountedTerminatedPods.succeeded, which the controller adds to status.succeeded.
func (d *document) setUncountedSuccesses(status message, uids []types.UID) {
	if len(status.getField(fieldUncountedPods)) == 0 {
		status.setField(fieldUncountedPods, [][]byte{d.encodeValue(fieldUncountedPods, &batchv1.UncountedTerminatedPods{})})
	}
	var values [][]byte
	for _, uid := range uids {
		values = append(values, d.encodeString(fieldUncountedSucceeded, string(uid)))
	}
	if d.envelope == nil {
		values = [][]byte{d.encodeJSON(uids)}
	}
	uncounted := d.openMessage(status, fieldUncountedPods)
	uncounted.setField(fieldUncountedSucceeded, values)
	d.setMessage(status, fieldUncountedPods, uncounted)
}

// insertCompletedIndex adds index to completedIndexes, an ascending list of intervals such as "1-3,7".
func insertCompletedIndex(completedIndexes, index string) string {
	number, err := strconv.Atoi(index)
	if err != nil || number < 0 {
		return completedIndexes
	}
	intervals, position := strings.FieldsFunc(completedIndexes, func(character rune) bool { return character == ',' }), 0
	for ; position < len(intervals); position++ {
		firstText, lastText, _ := strings.Cut(intervals[position], "-")
		if first, _ := strconv.Atoi(firstText); number < first {
			break
		}
		if last, _ := strconv.Atoi(cmp.Or(lastText, firstText)); number <= last {
			return completedIndexes
		}
	}
	return strings.Join(slices.Insert(intervals, position, index), ",")
}

// listUncountedPods returns the results of listDeletedPods that neither baseline, a version of job, has counted, nor a
// later intact version as a success. The controller lists a Pod in uncountedTerminatedPods before it removes its finalizer.
func (p *Plan) listUncountedPods(ctx context.Context, job *Step, baseline *entry) ([]*Step, error) {
	revision, err := p.findLastIntactRevision(ctx, job)
	if err != nil {
		return nil, err
	}
	countedUIDs := slices.Concat(getUncountedPods(baseline).Succeeded, getUncountedPods(baseline).Failed)
	options := client.ListOptions{MinRevision: baseline.ModRevision, MaxRevision: revision, WithValues: true, PageSize: searchPageSize}
	for version, err := range p.store.GetClient(revision).ListVersions(ctx, client.SelectKey(job.Key), options) {
		if err != nil {
			return nil, err
		}
		if version.GetRevision() > baseline.ModRevision {
			countedUIDs = append(countedUIDs, getUncountedPods(p.store.newVersionEntry(ctx, version)).Succeeded...)
			revision = version.GetRevision() - 1
		}
	}
	pods, err := p.store.listDeletedPods(ctx, job, revision)
	return slices.DeleteFunc(pods, func(pod *Step) bool {
		return pod.isCounted || slices.Contains(countedUIDs, pod.source.object.metadata.GetUID())
	}), err
}

// listDeletedPods returns a step for each Pod of job that is terminating or was deleted after revision. Its source is the
// Pod's last version, and it isCounted if the Pod lacked the tracking finalizer at revision.
func (s *Store) listDeletedPods(ctx context.Context, job *Step, revision int64) ([]*Step, error) {
	namePrefix := job.Ref.Name[:min(len(job.Ref.Name), podNamePrefixLength)]
	prefix, podsByKey := Ref{Prefix: job.Ref.Prefix, Path: pathPods, Namespace: job.Ref.Namespace}.GetKey()+namePrefix, map[string]*Step{}
	err := s.scanPrefix(ctx, prefix, func(keyValue *mvccpb.KeyValue) {
		live := s.newEntry(ctx, keyValue)
		podsByKey[string(keyValue.Key)] = &Step{Key: string(keyValue.Key), source: live, live: live}
	})
	if err != nil {
		return nil, err
	}
	options := client.ListOptions{MinRevision: revision + 1, WithValues: true, PageSize: objectPageSize}
	for _, connection := range slices.Compact([]*client.Client{s.client, s.GetClient(revision + 1)}) {
		for version, err := range connection.ListVersions(ctx, client.SelectPrefix(prefix), options) {
			if err != nil {
				return nil, err
			}
			key := string(version.GetKey())
			pod := cmp.Or(podsByKey[key], &Step{Key: key})
			if podsByKey[key] = pod; pod.source == nil && !isDeletion(version) {
				pod.source = s.newVersionEntry(ctx, version)
			}
		}
	}
	pods := slices.SortedFunc(maps.Values(podsByKey), func(a, b *Step) int { return cmp.Compare(a.Key, b.Key) })
	pods = slices.DeleteFunc(pods, func(pod *Step) bool { return pod.live != nil && !pod.live.isTerminating() })
	err = s.readSteps(ctx, pods, func(*Step) int64 { return revision }, func(ctx context.Context, pod *Step, keyValue *mvccpb.KeyValue, err error) error {
		if errors.Is(err, rpctypes.ErrCompacted) {
			pod.isCounted = true
			return nil
		}
		earlier := s.newEntry(ctx, keyValue)
		pod.source = cmp.Or(pod.source, earlier)
		pod.isCounted = earlier.getObject() != nil && !slices.Contains(earlier.object.metadata.GetFinalizers(), batchv1.JobTrackingFinalizer)
		return err
	})
	return slices.DeleteFunc(pods, func(pod *Step) bool {
		return pod.source.getObject() == nil || !isControlledBy(pod.source, job.sourceUID)
	}), err
}
