package kubernetes

import (
	"encoding/base64"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The tests in this file need API servers with flags of their own, and no controllers.

func formatService(name string, nodePort int, clusterIPs ...string) string {
	return fmt.Sprintf(`{apiVersion: v1, kind: Service, metadata: {name: %s}, spec: {type: NodePort, ipFamilyPolicy: PreferDualStack,
  clusterIP: %s, clusterIPs: ["%s"], selector: {app: web}, ports: [{port: 80, nodePort: %d}]}}`,
		name, clusterIPs[0], strings.Join(clusterIPs, `", "`), nodePort)
}

// TestAddressAllocators covers the bitmaps of Kubernetes 1.32, the IPAddress objects of 1.34, and 1.33, which has both.
// The API server emulates its own version and the two before it.
func TestAddressAllocators(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(clustertest.FindTool(t, "kube-apiserver"), "--version").Output()
	require.NoError(t, err)
	var binaryMinor int
	_, err = fmt.Sscanf(string(output), "Kubernetes v1.%d", &binaryMinor)
	require.NoError(t, err)
	for minor := binaryMinor - 2; minor <= binaryMinor; minor++ {
		version := fmt.Sprintf("1.%d", minor)
		t.Run(version, func(t *testing.T) {
			plane := startAPIServer(t, clustertest.StartCluster(t, localcluster.Config{TLS: true}),
				"--emulated-version="+version, "--service-cluster-ip-range=10.96.0.0/16,fd00::/112")
			testReservedAddresses(&operator{t: t, plane: plane, namespace: "default"})
		})
	}
}

func testReservedAddresses(o *operator) {
	o.waitForOutput("kubectl get services -o name", "service/kubernetes")
	o.applyManifest(formatService("web", 30010, "10.96.1.10", "fd00::110"))
	o.runScript("kubectl delete service/web")
	output := o.runScript("revctl undelete service/web --yes --wait 0")
	for _, manifest := range []string{
		formatService("same-ipv4", 30011, "10.96.1.10", "fd00::111"),
		formatService("same-ipv6", 30012, "10.96.1.12", "fd00::110"),
		formatService("same-port", 30010, "10.96.1.13", "fd00::113"),
	} {
		o.requireFailure("kubectl create -f "+o.plane.writeFile(o.t, "service", "# YAML\n"+manifest), "already allocated")
	}
	o.runUndoCommand(output)
	o.applyManifest(formatService("successor", 30010, "10.96.1.10", "fd00::110"))
}

// TestEncryptionChanges uses one subtest for each configuration, because an API server stops when its test ends.
func TestEncryptionChanges(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	runConfiguration := func(keyName, otherProviders string, test func(*operator)) {
		t.Run(keyName, func(t *testing.T) {
			files := &controlPlane{directory: t.TempDir()}
			path := files.writeFile(t, "encryption", fmt.Sprintf(`# YAML
{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration, resources: [
  {resources: [services], providers: [{aescbc: {keys: [{name: services, secret: %q}]}}]},
  {resources: [secrets], providers: [%s {aescbc: {keys: [{name: %s, secret: %q}]}}]}]}`,
				deriveKey("services"), otherProviders, keyName, deriveKey(keyName)))
			o := &operator{t: t, plane: startAPIServer(t, cluster, "--encryption-provider-config="+path), namespace: "default"}
			o.waitForOutput("kubectl get services/kubernetes -o name", "service/kubernetes")
			test(o)
		})
	}
	runConfiguration("unused", "{identity: {}},", func(o *operator) {
		o.runScript("kubectl create secret generic plaintext && kubectl delete secret/plaintext")
		o.applyManifest(formatService("web", 30010, "10.96.0.10"))
		o.runScript("kubectl delete service/web")
		o.applyManifest(formatService("same-ip", 30011, "10.96.0.10"))
		for _, target := range []string{"service/web", "services", "/registry/services/specs/ --prefix"} {
			o.requireFailure("revctl undelete --raw --yes "+target, "--allow-unchecked")
		}
	})
	runConfiguration("first", "", func(o *operator) {
		o.runScript("kubectl create secret generic old && kubectl delete secret/old")
	})
	runConfiguration("second", "", func(o *operator) {
		o.runScript("kubectl create secret generic current")
		o.t.Run("Terminating", func(t *testing.T) {
			testEncryptedTerminatingObject(&operator{t: t, plane: o.plane, namespace: o.namespace})
		})
		o.requireFailure("revctl undelete secret/old --raw --yes", `"aescbc:v1:first"`)
		o.requireFailure("revctl undelete secret/plaintext --yes", `"identity"`)
		o.runScript("kubectl get secrets")

		output := o.runScript("revctl undelete secret/old --raw --yes --allow-unreadable --revive-credentials")
		o.requireFailure("kubectl get secret/old", "Internal error")
		o.runUndoCommand(output)
		o.requireFailure("kubectl get secret/old", "NotFound")
	})
}

func deriveKey(name string) string {
	return base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%16s", name))
}

func testEncryptedTerminatingObject(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: Secret, metadata: {name: db, finalizers: [example.com/cleanup]}}`)
	revision := o.getRevision()
	o.runScript(`kubectl delete secret/db --wait=false && kubectl patch secret/db -p '{"metadata": {"finalizers": null}}'`)
	o.requireFailure("revctl undelete secret/db --raw --yes", "may be terminating")

	o.runScript("revctl restore secret/db --raw --yes --revive-credentials --revision " + revision)
	require.Equal(o.t, "example.com/cleanup", o.getField("secret/db", "{.metadata.finalizers[*]}{.metadata.deletionTimestamp}"))
}
