package revctl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestDoctorNamesEachRemedy(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 3})
	// The machine's own file system and free space can cause findings.
	healthy := term.executeCommand(nil, "doctor").stdout
	for _, check := range []string{"(status)", "(metrics)", "(builds)", "(clocks)", "(--initial-cluster)", "(kubeadm)"} {
		require.NotContains(t, healthy, check)
	}

	term.putValue("/registry/configmaps/kube-system/kubeadm-config", kubetest.Encode(&corev1.ConfigMap{
		ObjectMeta: metav1.ObjectMeta{Name: "kubeadm-config"}, Data: map[string]string{"ClusterConfiguration": "etcd: {local: {}}"},
	}))
	term.putValue("/registry/pods/kube-system/etcd-cp1", kubetest.Encode(&corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: "etcd-cp1", Labels: map[string]string{"component": "etcd"}},
		Spec:       corev1.PodSpec{Containers: []corev1.Container{{Image: "revstore:latest"}}},
	}))
	term.putValue("/registry/pods/kube-system/etcd-cp2", `{"apiVersion": "v1", "kind": "Pod",
		"metadata": {"name": "etcd-cp2", "labels": {"component": "etcd"}}, "spec": {"containers": [{"image": "etcd"}]}}`)
	_, err := term.cluster.AddMember(clustertest.NewContext(t), false)
	require.NoError(t, err)
	require.NoError(t, term.cluster.WaitUntilReady(clustertest.NewContext(t)))
	require.NoError(t, term.cluster.GetMembers()[3].Stop())
	result := term.executeCommand(nil, "doctor")
	require.Equal(t, 1, result.exitCode)
	for _, expected := range []string{
		"node4 (status)", "node1 (--initial-cluster): It omits node4", "edit configmap kubeadm-config", "pod/etcd-cp1 (image tag)",
		"pod/etcd-cp2 (image tag)",
	} {
		require.Contains(t, result.stdout, expected)
	}
}

func TestMemberUpdateMovesMemberToAnotherPeerURL(t *testing.T) {
	term := startTerminal(t, localcluster.Config{MemberCount: 3})
	moved, peerURL := term.cluster.GetMembers()[2], clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0].PeerURL
	term.requireFailure("expected http://HOST:PORT", "member update node3 --peer-urls 10.0.0.3")
	term.requireFailure("with a port from 1 to 65535", "member update node3 --peer-urls http://127.0.0.1:0")
	require.Contains(t, term.requireSuccess("member update node3 --peer-urls %s", peerURL), "Updated member node3")
	require.NoError(t, moved.Stop())
	require.NoError(t, moved.Start("--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL,
		"--initial-cluster=node3="+peerURL))
	require.NoError(t, moved.WaitUntilReady(clustertest.NewContext(t)))
	require.Contains(t, term.requireSuccess("member list"), peerURL)
	require.Regexp(t, `BUILD(?s:.*)node3 .*(\(devel\)|v\d)`, term.requireSuccess("status"))
}
