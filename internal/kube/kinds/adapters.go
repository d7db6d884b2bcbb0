// Package kinds holds what a restore must know about particular resources. NewAdapters extends the planner with it, and
// Evaluation checks and edits a planned value against the live state, which it sees only through Cluster.
package kinds

import (
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// NewAdapters returns the adapters for one plan.
func NewAdapters() plan.Adapters {
	jobs := &jobAdapter{uncontrolledPods: map[kube.Ref]map[types.UID][]*graph.Incarnation{}}
	return plan.Adapters{
		kube.PathDeployments: {Complete: holdRollout},
		kube.PathReplicaSets: {
			ListImplicitParents:    listFormerController,
			IsUsedWithoutReference: true,
			Classify:               classifyRolloutRecord,
		},
		kube.PathControllerRevisions: {ListImplicitParents: listFormerController, Classify: classifyRolloutRecord},
		kube.PathStatefulSets: {
			ListRelatedPrefixes: listAddedClaimPrefixes, IsUsedWithoutReference: true,
			Expand: addReplicaClaims, ExpandsLiveKeys: true, Complete: completeStatefulSet,
		},
		kube.PathClaims: {
			ListImplicitParents:    listClaimConsumers,
			IsUsedWithoutReference: true,
			Classify:               classifyClaim,
		},
		kube.PathServices: {
			ListRelatedPrefixes: listSelectorPrefixes, ReadsOwnVersions: true, IsUsedWithoutReference: true,
			Expand: addManualEndpoints, Complete: addSelectorCleanup,
		},
		kube.PathEndpoints: {
			ListImplicitParents: listEndpointsService,
			ListRelatedPrefixes: listServicePrefix,
			Classify:            classifyEndpoints,
		},
		kube.PathCronJobs: {
			ListRelatedPrefixes: newDependentLister(kube.PathJobs),
			ReadsOwnVersions:    true,
			Expand:              addExpiredRun,
			Complete:            completeCronJob,
		},
		kube.PathJobs: {
			ListRelatedPrefixes:    newDependentLister(kube.PathPods),
			ReadsOwnVersions:       true,
			IsUsedWithoutReference: true,
			Classify:               classifyJob,
			Complete:               jobs.linkPods,
		},
		kube.PathPods: {IsUsedWithoutReference: true, Classify: classifyPod},
	}
}

// newDependentLister declares the objects of the resource with path in the namespace of a deleted object.
func newDependentLister(path string) func(kube.Ref, *kube.Entry, *kube.Entry) []kube.Ref {
	return func(ref kube.Ref, _, live *kube.Entry) []kube.Ref {
		if live != nil {
			return nil
		}
		return []kube.Ref{{Prefix: ref.Prefix, Path: path, Namespace: ref.Namespace}}
	}
}

// findAbsentParent returns the step of the parent with path that the plan recreates, or nil.
func findAbsentParent(step *plan.Step, path string) *plan.Step {
	for _, parent := range step.Parents {
		if parent.Ref.Path == path && parent.IsRecreated() && !parent.IsOutsideRequest() &&
			parent.Source.GetObject() != nil {
			return parent
		}
	}
	return nil
}
