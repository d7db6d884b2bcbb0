package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const (
	servicePrefix = "/registry/services/specs/shop/"
	ipBitmapKey   = "/registry/ranges/serviceips"
	portBitmapKey = "/registry/ranges/servicenodeports"
)

func newNodePortService(name, clusterIP string, nodePort int32) *corev1.Service {
	return &corev1.Service{
		ObjectMeta: kubetest.NewMetadata(name), Spec: corev1.ServiceSpec{ClusterIP: clusterIP, Ports: []corev1.ServicePort{{NodePort: nodePort}}},
	}
}

func TestUndeleteRefusesReassignedAllocation(t *testing.T) {
	f := startFixture(t)
	newNode := func(providerID string, podCIDRs ...string) string {
		return kubetest.Encode(&corev1.Node{Spec: corev1.NodeSpec{ProviderID: providerID, PodCIDRs: podCIDRs}})
	}
	volume := &corev1.PersistentVolume{}
	volume.Spec.CSI = &corev1.CSIPersistentVolumeSource{Driver: "example.com", VolumeHandle: "disk"}
	priorityClass := kubetest.Encode(&schedulingv1.PriorityClass{GlobalDefault: true})
	const definition = `{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":%q},` +
		`"spec":{"group":"example.com","names":{"kind":"Widget"}}}`
	for allocation, test := range map[string]struct{ path, first, second string }{
		"Pod CIDR 10.1.1.0/24":        {"minions", newNode("", "10.1.1.0/24"), newNode("", "10.1.0.0/23")},
		"Pod CIDR fd00::/64":          {"minions", newNode("", "10.1.1.0/24", "fd00::/64"), newNode("", "10.1.2.0/24", "fd00::/64")},
		"provider ID machine":         {"minions", newNode("machine"), newNode("machine")},
		"CSI volume example.com/disk": {"persistentvolumes", kubetest.Encode(volume), kubetest.Encode(volume)},
		"setting globalDefault":       {"priorityclasses", priorityClass, priorityClass},
		"kind Widget.example.com":     {"apiextensions.k8s.io/customresourcedefinitions", fmt.Sprintf(definition, "first"), fmt.Sprintf(definition, "second")},
	} {
		prefix := "/registry/" + test.path + "/"
		f.putValue(prefix+"first", test.first)
		f.deletePrefix(prefix)
		plan := f.makePlan(client.SelectKey(prefix+"first"), undelete)
		requireDecision(t, plan, kube.ActionCreate, "")
		f.putValue(prefix+"second", test.second)
		require.ErrorContains(t, f.applyPlan(plan), allocation+" now belongs to")
	}
}

func TestServicesReserveAndReleaseBits(t *testing.T) {
	f := startFixture(t)
	f.putObject(ipBitmapKey, &corev1.RangeAllocation{Range: "10.96.0.0/24", Data: []byte{0b1}})
	f.putObject(portBitmapKey, &corev1.RangeAllocation{Range: "30000-30099"})
	for expectedDetail, service := range map[string]*corev1.Service{
		"cluster IP 10.96.0.1 is reserved": newNodePortService("web", "10.96.0.1", 30000),
		"cluster IP 10.96.1.1 is outside":  newNodePortService("web", "10.96.1.1", 30000),
		"node port 30100 is outside":       newNodePortService("web", "10.96.0.2", 30100),
	} {
		requireDecision(t, f.planUndelete(servicePrefix+"web", service), kube.ActionConflict, expectedDetail)
	}

	f.planUndelete(servicePrefix+"a", newNodePortService("a", "10.96.0.3", 30001))
	revision := f.planUndelete(servicePrefix+"b", newNodePortService("b", "10.96.0.9", 30002)).SourceRevision + 1
	requireBits := func(request kube.Request, expectedIPBits, expectedPortBits []byte) {
		require.NoError(t, f.applyPlan(f.makePlan(client.SelectPrefix(servicePrefix), request)))
		require.Equal(t, expectedIPBits, readObject[*corev1.RangeAllocation](f, ipBitmapKey).Data)
		require.Equal(t, expectedPortBits, readObject[*corev1.RangeAllocation](f, portBitmapKey).Data)
	}
	requireBits(undelete, []byte{0b1, 0b101}, []byte{0b110})
	// An address that a second Service also has stays reserved.
	f.putObject("/registry/services/specs/other/a", newNodePortService("a", "None", 30001))
	requireBits(kube.Request{Revision: revision, Prune: true}, []byte{0b1}, []byte{0b10})
}

func TestServiceReservesIPAddressDespiteStaleBitmap(t *testing.T) {
	f := startFixture(t)
	const addressKey = "/registry/ipaddresses/10.96.0.1"
	f.putObject(ipBitmapKey, &corev1.RangeAllocation{Range: "10.96.0.0/24", Data: []byte{0b1}})
	f.putObject("/registry/servicecidrs/kubernetes", &networkingv1.ServiceCIDR{Spec: networkingv1.ServiceCIDRSpec{CIDRs: []string{"10.96.0.0/24"}}})
	requireDecision(t, f.planUndelete(servicePrefix+"web", newNodePortService("web", "10.97.0.1", 0)), kube.ActionConflict, "outside every ServiceCIDR")

	require.NoError(t, f.applyPlan(f.planUndelete(servicePrefix+"web", newNodePortService("web", "10.96.0.1", 0))))
	require.Equal(t, "web", readObject[*networkingv1.IPAddress](f, addressKey).Spec.ParentRef.Name)
	f.deletePrefix(servicePrefix)
	requireDecision(t, f.planUndelete(servicePrefix+"db", newNodePortService("db", "10.96.0.1", 0)), kube.ActionConflict, "belongs to service/web")
}
