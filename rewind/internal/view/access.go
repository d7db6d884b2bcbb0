package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/authorization/authorizer"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

// maxNamedDecisions suffices for a Txn. All users share the rate at which the server may ask for decisions.
const maxNamedDecisions = 3 * maxTxnReads

// permission is cluster-wide if namespace is empty. It has either a resource or a urlPath.
type permission struct {
	verb                     string
	resource                 schema.GroupResource
	namespace, name, urlPath string
}

var (
	clusterHistoryPermission = permission{
		verb:     protocol.QueryVerb,
		resource: schema.GroupResource{Group: protocol.Group, Resource: protocol.QueryResource},
	}
	discoveryPermission = permission{verb: "get", urlPath: "/apis"}
	secretHistories     = schema.GroupResource{Group: protocol.Group, Resource: protocol.SecretResource}
)

// isAllowed sets authorizationErr if no decision is available. A hidden object must not appear to be absent then.
func (v *View) isAllowed(ctx context.Context, needed permission) bool {
	isAllowed, isCached := v.decisions[needed]
	if isCached || v.authorizationErr != nil {
		return isAllowed
	}
	if needed.name != "" {
		if v.namedDecisionCount++; v.namedDecisionCount > maxNamedDecisions {
			v.authorizationErr = fmt.Errorf("%w: it needs more than %d authorizations of single objects; "+
				"name fewer objects, or get the permission to list them", ErrInvalidRequest, maxNamedDecisions)
			return false
		}
	}
	decision, _, err := v.Authorizer.Authorize(ctx, authorizer.AttributesRecord{
		User: v.user, Verb: needed.verb, APIGroup: needed.resource.Group, Resource: needed.resource.Resource,
		Namespace: needed.namespace, Name: needed.name, ResourceRequest: needed.urlPath == "", Path: needed.urlPath,
	})
	if isAllowed = decision == authorizer.DecisionAllow; !isAllowed {
		v.authorizationErr = err
	}
	v.decisions[needed] = isAllowed
	return isAllowed
}

// findMissingPermission returns "" if the user may read the history of the object name or, if name is empty, list that
// of the resource with path. The permissions must hold in namespace, or cluster-wide if that is empty.
func (v *View) findMissingPermission(ctx context.Context, path, namespace, name string) string {
	resource, isKnown := kube.FindGroupResource(path)
	if !isKnown {
		return "a rewind-apiserver that knows this resource"
	}
	permissions, description := []permission{{verb: "list", resource: resource, namespace: namespace}}, "list on "
	if name != "" {
		for _, verb := range []string{"get", "list"} {
			permissions = append(
				permissions,
				permission{verb: verb, resource: resource, namespace: namespace, name: name},
			)
		}
		description = "get or list on "
	}
	if !slices.ContainsFunc(permissions, func(needed permission) bool { return v.isAllowed(ctx, needed) }) {
		return description + resource.String()
	}
	isSecretAllowed := func(name string) bool {
		return v.isAllowed(ctx,
			permission{verb: protocol.SecretVerb, resource: secretHistories, namespace: namespace, name: name})
	}
	if path == kube.PathSecrets && !isSecretAllowed("") && !isSecretAllowed(name) {
		return protocol.SecretVerb + " on " + secretHistories.String()
	}
	return ""
}

// isVisible reports whether the view has the state of ref at revision. Without a Name, it tests whether the user may
// list the objects of ref's resource, which the permission to get each of them does not imply.
func (v *View) isVisible(ctx context.Context, ref kube.Ref, revision int64) bool {
	isOwnNamespace := ref.Path == kube.PathNamespaces && ref.Namespace == "" &&
		cmp.Or(ref.Name, v.namespace) == v.namespace
	isDefinition := ref.Path == kube.PathCRDs && ref.Namespace == ""
	if !isOwnNamespace && !isDefinition && (ref.Namespace != v.namespace || ref.HasContent()) {
		return false
	}
	// The Roles of the live Namespace grant nothing in another one that had its name.
	permissionNamespace := v.namespace
	if !v.isInLifetime(ctx, revision) {
		if permissionNamespace = ""; !v.isAllowed(ctx, clusterHistoryPermission) {
			return false
		}
	} else if isOwnNamespace {
		return true // convertValue reduces it, like a CRD, to what the user knows anyway.
	}
	if isDefinition {
		return v.isAllowed(ctx, discoveryPermission)
	}
	return v.findMissingPermission(ctx, ref.Path, permissionNamespace, ref.Name) == ""
}

// isListable is isVisible for the keys in getVisibleRange(path).
func (v *View) isListable(ctx context.Context, path string, revision int64) bool {
	ref := kube.Ref{Prefix: v.Store.Prefix, Path: path}
	if !ref.HasContent() {
		ref.Namespace = v.namespace
	}
	return v.isVisible(ctx, ref, revision)
}

// lifetime holds the revisions in which a Namespace was created and removed.
type lifetime struct{ createRevision, removalRevision int64 }

// isInLifetime reports whether the live Namespace, or one that it was undeleted from, existed at revision. Only a write
// to the store can give a Namespace the UID of another.
func (v *View) isInLifetime(ctx context.Context, revision int64) bool {
	if v.liveNamespace == nil {
		return false
	} else if revision >= v.liveNamespace.CreateRevision {
		return true
	}
	if v.earlierLifetimes == nil {
		v.readEarlierLifetimes(ctx)
	}
	return slices.ContainsFunc(v.earlierLifetimes, func(earlier lifetime) bool {
		return earlier.createRevision <= revision && revision <= earlier.removalRevision
	})
}

func (v *View) readEarlierLifetimes(ctx context.Context) {
	v.earlierLifetimes = []lifetime{}
	live, key := v.liveNamespace.Object, v.getNamespaceKey()
	if live == nil {
		return
	}
	var removalRevision int64
	for version, err := range v.Client.ListVersions(ctx, client.SelectKey(key), client.ListOptions{WithValues: true}) {
		switch {
		case err != nil:
			v.authorizationErr = cmp.Or(v.authorizationErr, err)
		case version.GetOperation() == historypb.Operation_OPERATION_DELETE:
			removalRevision = version.GetRevision()
		case removalRevision != 0:
			earlier, _ := v.Store.DecodeValue(ctx, key, version.GetValue())
			if earlier != nil && kube.IsSameObject(earlier.Metadata.GetUID(), live.Metadata.GetUID()) {
				v.earlierLifetimes = append(v.earlierLifetimes, lifetime{version.GetCreateRevision(), removalRevision})
			}
			removalRevision = 0
		}
	}
}

// CheckAccess names a permission whose absence hides the present history of an object or resource.
func (v *View) CheckAccess(ctx context.Context, request *protocol.AccessRequest) (*protocol.AccessResponse, error) {
	if strings.Count(request.Path, "/") > 1 || request.Path == "" {
		return nil, fmt.Errorf("%w: path is %q, expected RESOURCE or GROUP/RESOURCE", ErrInvalidRequest, request.Path)
	}
	missing := v.findMissingPermission(ctx, request.Path, v.namespace, request.Name)
	return &protocol.AccessResponse{MissingPermission: missing, Prefix: v.Store.Prefix}, v.authorizationErr
}
