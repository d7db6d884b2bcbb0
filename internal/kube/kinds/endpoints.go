package kinds

import (
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// LacksSelector reports whether service is a decodable Service without a selector.
func LacksSelector(service *kube.Entry) bool {
	return service.GetObject() != nil && len(kube.ConvertEntry[corev1.Service](service).Spec.Selector) == 0
}

// HasSelector reports whether service is a decodable Service with a selector.
func HasSelector(service *kube.Entry) bool {
	return service.GetObject() != nil && !LacksSelector(service)
}

// IsExcludedByLabel reports whether only the label of the endpoints controller excludes version. That label remains
// after the Service's selector has been removed.
func IsExcludedByLabel(ref kube.Ref, version *kube.Entry) bool {
	return ref.Path == kube.PathEndpoints && kube.FindEntryExclusion(ref, version) == kube.ReasonSelector &&
		metav1.GetControllerOfNoCopy(version.Object.Metadata) == nil
}

// FindLiveExclusion is FindEntryExclusion, but accepts Endpoints whose live Service has no selector.
func (e *Evaluation) FindLiveExclusion(ctx context.Context, ref kube.Ref, live *kube.Entry) string {
	if IsExcludedByLabel(ref, live) && LacksSelector(e.GetLive(ctx, ref.ReplacePath(kube.PathServices).GetKey())) {
		return ""
	}
	return kube.FindEntryExclusion(ref, live)
}

// listEndpointsService returns the Service with which the API server deletes endpoints.
func listEndpointsService(g *graph.Graph, endpoints *graph.Incarnation) []graph.Link {
	service := g.FindLastCreated(endpoints.Ref.ReplacePath(kube.PathServices).GetKey(), endpoints.GetEndRevision())
	if service == nil || service.IsRemovedAt(endpoints.CreateRevision) {
		return nil
	}
	return []graph.Link{{Incarnation: service, Relation: graph.ImplicitOwner}}
}

func listServicePrefix(endpoints kube.Ref, source, _ *kube.Entry) []kube.Ref {
	if !IsExcludedByLabel(endpoints, source) {
		return nil
	}
	return []kube.Ref{endpoints.ReplacePath(kube.PathServices)}
}

// classifyEndpoints accepts Endpoints with the label of their controller if their Service had no selector.
func classifyEndpoints(p *plan.Planner, endpoints *plan.Step) {
	service := p.Graph.FindLastCreated(endpoints.Ref.ReplacePath(kube.PathServices).GetKey(), endpoints.ReadRevision)
	if IsExcludedByLabel(endpoints.Ref, endpoints.Source) &&
		LacksSelector(service.GetVersionAt(endpoints.ReadRevision)) &&
		!endpoints.IsOutsideRequest() {
		endpoints.Require()
	}
}

// addManualEndpoints adds the Endpoints of a Service that the plan writes without the selector that it has got since.
// The endpoints controller has overwritten them, and leaves them as they are once the selector is removed.
func addManualEndpoints(p *plan.Planner, service *plan.Step) {
	key, losesSelector := service.Ref.ReplacePath(kube.PathEndpoints).GetKey(), removesSelector(p, service)
	hadSelector := service.IsAbsent() && LacksSelector(service.Source) && HasSelector(service.Latest) &&
		!p.Request.OmitsDependents()
	if !losesSelector && !hadSelector || p.Request.Filter.MatchesExclusion(key) {
		return
	}
	revision := service.ReadRevision
	// A manifest creates the Service first, so newer Endpoints are read just before it got a selector.
	for object := service.Incarnation; object != nil && p.Graph.FindAt(key, revision) == nil && !p.Request.Prune; object = object.Next {
		index := slices.IndexFunc(object.Versions,
			func(version *kube.Entry) bool { return version.ModRevision > revision && HasSelector(version) })
		if index >= 0 {
			revision = object.Versions[index].ModRevision - 1
			break
		}
	}
	if object := p.Graph.FindAt(key, revision); object != nil {
		endpoints := p.AddCandidate(service, object, revision)
		if losesSelector {
			endpoints.ReplacesLive, endpoints.CascadeOwner, endpoints.DeletedOwners = true, nil, []*plan.Step{service}
		}
	}
}
