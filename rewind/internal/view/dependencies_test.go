package view

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

func TestPruneIsRefusedIfItDeletesUnseenObject(t *testing.T) {
	connection := client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	// An object's UID is its kind. The user can list only Deployments and ConfigMaps.
	type object struct{ path, apiVersion, kind, metadata string }
	formatOwner := func(apiVersion, kind string) string {
		return fmt.Sprintf(`,"ownerReferences":[{"apiVersion":%q,"kind":%q,"name":"web","uid":%[2]q,"controller":true}]`,
			apiVersion, kind)
	}
	deployment := object{"deployments", "apps/v1", "Deployment", ""}
	replicaSet := object{"replicasets", "apps/v1", "ReplicaSet", formatOwner("apps/v1", "Deployment")}
	pod := object{"pods", "v1", "Pod", formatOwner("apps/v1", "ReplicaSet")}
	finalizedSet := replicaSet
	finalizedSet.metadata += `,"finalizers":["example.com/drop"]`
	for name, test := range map[string]struct {
		objects   []object
		isRefused bool
	}{
		"Rebuilt":   {[]object{deployment, replicaSet, pod}, false},
		"Adopted":   {[]object{replicaSet, deployment}, true},
		"Finalized": {[]object{deployment, finalizedSet}, true},
		"DataOfPod": {[]object{deployment, replicaSet, pod, {"secrets", "v1", "Secret", formatOwner("v1", "Pod")}}, true},
		"VisibleDataOfHiddenOwner": {
			[]object{deployment, replicaSet, {"configmaps", "v1", "ConfigMap", pod.metadata}}, true,
		},
		"Encrypted": {[]object{deployment, {path: "secrets"}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, prefix := client.WithHistory(clustertest.NewContext(t)), "/"+name+"/"
			response, err := connection.Put(ctx, prefix+"namespaces/shop",
				`{"apiVersion":"v1","kind":"Namespace","metadata":{"name":"shop","uid":"shop"}}`)
			require.NoError(t, err)
			for _, item := range test.objects {
				value := "k8s:enc:aescbc:v1:first:1"
				if item.kind != "" {
					value = fmt.Sprintf(`{"apiVersion":%q,"kind":%q,"metadata":{"name":"web","namespace":"shop","uid":%[2]q%s}}`,
						item.apiVersion, item.kind, item.metadata)
				}
				response, err = connection.Put(ctx, prefix+item.path+"/shop/web", value)
				require.NoError(t, err)
			}
			v := openView(t, connection, prefix, grants{"list deployments shop": true, "list configmaps shop": true})
			key := prefix + "deployments/shop/web"
			checked, err := v.CheckDependencies(ctx, &protocol.DependencyRequest{Writes: []protocol.PlannedWrite{
				{Key: key, Revision: response.Header.Revision, Action: kube.ActionDelete},
			}})
			require.NoError(t, err)
			require.Equal(t, test.isRefused, checked.Refusals[key] != "", checked.Refusals)
		})
	}
}
