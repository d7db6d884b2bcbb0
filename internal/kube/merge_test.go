package kube_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

// parsePodSpec returns a Deployment whose Pods have spec, which is YAML without its braces.
func parsePodSpec(t *testing.T, spec string) *appsv1.Deployment {
	deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
	require.NoError(t, yaml.UnmarshalStrict([]byte("{"+spec+"}"), &deployment.Spec.Template.Spec))
	return deployment
}

// putVersions writes three versions of a Deployment, and returns the request that reverts the second.
func (f *fixture) putVersions(old, base, live *appsv1.Deployment) kube.Request {
	request := kube.Request{Revision: f.putObject(deploymentKey, old), Prune: true}
	request.LastReverted = f.putObject(deploymentKey, base)
	f.putObject(deploymentKey, live)
	return request
}

func TestRevertMergesFields(t *testing.T) {
	formatContainer := func(fields string) string { return "containers: [{name: web, " + fields + "}]" }
	formatEnv := func(variables string) string {
		var elements []string
		for variable := range strings.FieldsSeq(variables) {
			name, value, _ := strings.Cut(variable, "=")
			elements = append(elements, fmt.Sprintf("{name: %s, value: %q}", name, value))
		}
		return formatContainer("env: [" + strings.Join(elements, ", ") + "]")
	}
	const mount, volume = "volumeMounts: [{name: data, mountPath: /data}]", ", volumes: [{name: data}]"
	c, e := formatContainer, formatEnv
	const sidecar = "containers: [{name: web, image: b}, {name: log, image: l}]"
	tests := map[string]mergeTest{
		"scalar": {c("image: a"), c("image: b"), c("image: b, tty: true"), "", c("image: a, tty: true")},
		"changed again": {
			c("image: a"), c("image: b"), c("image: c"), "", "containers[web].image has been changed again.",
		},
		"kept conflict": {
			c("image: a"), c("image: b, tty: true"), c("image: c, tty: true"), "[web].image", c("image: c"),
		},
		"kept by index": {
			c("image: a"), c("image: b, tty: true"), c("image: b, tty: true"), "[0].tty", c("image: a, tty: true"),
		},
		"kept by wildcard": {c("image: a"), sidecar, sidecar, "[*].image", c("image: b")},
		"kept in removed": {
			c("image: a"), sidecar, sidecar, "[log].image", "containers[log] can only be kept as a whole.",
		},
		"kept absence": {
			c("image: a, env: [{name: A}]"), c("image: b"), c("image: b"), "[web].env[A]", c("image: a"),
		},
		"added element":   {e("A=1"), e("A=1 B=2"), e("C=3 A=1 B=2"), "", e("C=3 A=1")},
		"removed element": {e("A=1 B=2 C=3"), e("A=1 C=3"), e("D=4 A=1 C=5"), "", e("D=4 A=1 B=2 C=5")},
		"added list":      {e(""), e("A=1"), e("A=1 B=2"), "", e("B=2")},
		"edited addition": {e(""), e("A=1"), e("A=2"), "", "env[A] has been changed again."},
		"order":           {e("A=1 B=2"), e("B=2 A=1"), e("B=2 A=3 C=4"), "", e("A=3 C=4 B=2")},
		"later order":     {e("A=1 B=2"), e("A=3 B=2"), e("B=2 A=3"), "", e("B=2 A=1")},
		"two orders":      {e("A=1 B=2 C=3"), e("B=2 A=1 C=3"), e("B=2 C=3 A=1"), "", "env has been changed again."},
		"repeated key":    {e("A=1 A=2"), e("A=3 A=2"), e("A=3 A=4"), "", "env has been changed again."},
		"atomic list": {
			c("args: [a]"), c("args: [a, b]"), c("args: [a, b, c]"), "", "args has been changed again.",
		},
		"added struct": {
			c(""), c("livenessProbe: {grpc: {port: 1}}"), c("livenessProbe: {grpc: {port: 1}, periodSeconds: 5}"), "",
			"livenessProbe has been changed again.",
		},
		"quantities": {
			c("resources: {limits: {cpu: 1}}"), c("resources: {limits: {cpu: 2}}"),
			c("resources: {limits: {cpu: 2, memory: 1Gi}}"), "", c("resources: {limits: {cpu: 1, memory: 1Gi}}"),
		},
		"request above limit": {
			c("resources: {limits: {cpu: 1}}"), c("resources: {limits: {cpu: 3}}"),
			c("resources: {limits: {cpu: 3}, requests: {cpu: 2}}"), "", "more cpu than its limit.",
		},
		"absent volume": {c(""), c("") + volume, c(mount) + volume, "", "would mount the absent volume data."},
		"two volume types": {
			"volumes: [{name: v, configMap: {name: a}}]", "volumes: [{name: v, secret: {secretName: a}}]",
			"volumes: [{name: v, emptyDir: {}}]", "", "volume v would have 2 types.",
		},
		"two handlers": {
			c("livenessProbe: {grpc: {port: 1}}"), c("livenessProbe: {tcpSocket: {port: 1}}"),
			c("livenessProbe: {exec: {command: [a]}}"), "", "a probe of container web would have 2 types.",
		},
		"no handler": {
			c("lifecycle: {preStop: {sleep: {seconds: 1}}}"), c("lifecycle: {preStop: {exec: {command: [a]}}}"),
			c("lifecycle: {preStop: {exec: {command: [a]}}}"), "[web].lifecycle.preStop.sleep", "would have 0 types.",
		},
		"no container": {c("image: b"), sidecar, "containers: [{name: log, image: l}]", "", "have no container."},
		"inlined struct": {
			"volumes: [{name: v, configMap: {name: a}}]", "volumes: [{name: v, configMap: {name: b}}]",
			"volumes: [{name: v, configMap: {name: b, optional: true}}]", "",
			"volumes: [{name: v, configMap: {name: a, optional: true}}]",
		},
	}
	runWithEachEncoding(t, func(t *testing.T, f *fixture) { runMergeTests(t, f, tests) })
}

// Without managedFields, only protobuf has other merge keys than the name.
func TestRevertFollowsChangedMergeKeys(t *testing.T) {
	formatMount := func(path string) string {
		return "containers: [{name: web, volumeMounts: [{name: data, mountPath: " + path + "}]}], " +
			"volumes: [{name: data}]"
	}
	formatPort := func(name string, number int, image string) string {
		return fmt.Sprintf("containers: [{name: web, image: %s, ports: [{name: %s, containerPort: %d}]}]",
			image, name, number)
	}
	m, p := formatMount, formatPort
	runMergeTests(t, startFixture(t), map[string]mergeTest{
		"changed merge key": {m("/a"), m("/b"), m("/b"), "", m("/a")},
		"merge key changed again": {
			m("/a"), m("/b"), m("/c"), "", "volumeMounts[data] has been changed again.",
		},
		"kept merge key": {
			p("http", 1, "a"), p("http", 2, "b"), p("http", 3, "b"), "[web].ports[http]", p("http", 3, "a"),
		},
		"kept by old name": {
			p("http", 1, "a"), p("web", 1, "b"), p("web", 1, "b"), "[web].ports[http]", p("web", 1, "a"),
		},
		"repeated port name": {
			p("http", 1, "a"), "containers: [{name: web, image: a}]", p("http", 2, "a"), "", "the name http.",
		},
	})
}

// mergeTest has the arguments of parsePodSpec. expected is the result or, if it ends with a period, the conflict.
type mergeTest struct{ old, base, live, keep, expected string }

func runMergeTests(t *testing.T, f *fixture, tests map[string]mergeTest) {
	for name, test := range tests {
		request := f.putVersions(parsePodSpec(t, test.old), parsePodSpec(t, test.base), parsePodSpec(t, test.live))
		if test.keep != "" {
			request.KeptFields = []kube.FieldPattern{"spec.template.spec.containers" + kube.FieldPattern(test.keep)}
		}
		planned := f.makePlan(client.SelectPrefix(""), request)
		if conflict, isConflict := strings.CutSuffix(test.expected, "."); isConflict {
			requireDecision(t, planned, kube.ActionConflict, conflict)
			continue
		}
		require.NoError(t, f.applyPlan(planned), name)
		// The bytes are those that the API server would store, or its next status update would look like a change.
		expected, actual := f.encodeObject(parsePodSpec(t, test.expected)), f.getValue(deploymentKey)
		require.True(t, newEntry(t, actual).IsEquivalent(newEntry(t, expected)), "%s: %s\n%q\n%q", name,
			planned.Steps[0].Details, actual, expected)
		requireDecision(t, f.makePlan(client.SelectPrefix(""), request), kube.ActionUnchanged, "")
	}
}

func TestRevertRefusesInvalidCombinations(t *testing.T) {
	f := startFixture(t)
	old, base := newDeployment("web:1", 1), newDeployment("web:1", 2)
	old.Spec.Strategy.RollingUpdate = &appsv1.RollingUpdateDeployment{}
	base.Spec.Strategy.Type = appsv1.RecreateDeploymentStrategyType
	request := f.putVersions(old, base, base)
	request.KeptFields = []kube.FieldPattern{"spec.strategy.type"}
	requireDecision(t, f.makePlan(client.SelectKey(deploymentKey), request), kube.ActionConflict, "have rollingUpdate")

	const key, ports = "/registry/services/specs/shop/web", "clusterIP: 10.0.0.1, ports: [{name: a, port: 1}"
	for expected, specs := range map[string][3]string{
		"fields of a LoadBalancer": {
			"type: ClusterIP, " + ports + "]", "type: LoadBalancer, " + ports + "]",
			"type: LoadBalancer, loadBalancerSourceRanges: [10.0.0.0/8], " + ports + "]",
		},
		"port 2 would have no nodePort": {
			"type: NodePort, clusterIP: 10.0.0.1, ports: [{name: a, port: 1, nodePort: 30001}]",
			"type: ClusterIP, " + ports + "]", "type: ClusterIP, " + ports + ", {name: b, port: 2}]",
		},
		"it would have no port": {
			ports + "]", ports + ", {name: b, port: 2}]", "clusterIP: 10.0.0.1, ports: [{name: b, port: 2}]",
		},
	} {
		var revisions []int64
		for _, spec := range specs {
			service := &corev1.Service{ObjectMeta: kubetest.NewMetadata("web")}
			require.NoError(t, yaml.UnmarshalStrict([]byte("{"+spec+"}"), &service.Spec))
			revisions = append(revisions, f.putObject(key, service))
		}
		planned := f.makePlan(client.SelectKey(key), kube.Request{Revision: revisions[0], LastReverted: revisions[1]})
		requireDecision(t, planned, kube.ActionConflict, expected)
	}
}

func newEntry(t *testing.T, value string) *kube.Entry {
	return kube.NewEntry(nil, decodeObject(t, deploymentKey, value), nil)
}

func TestRevertMergesUnknownFields(t *testing.T) {
	f := startFixture(t)
	encodeVersion := func(image string, reverted, retained uint64) string {
		fields := protowire.AppendVarint(protowire.AppendTag(nil, 90, protowire.VarintType), reverted)
		fields = protowire.AppendVarint(protowire.AppendTag(fields, 91, protowire.VarintType), retained)
		return kubetest.Encode(newDeployment(image, 0), fields...)
	}
	request := kube.Request{Revision: f.putValue(deploymentKey, encodeVersion("a", 1, 1))}
	request.LastReverted = f.putValue(deploymentKey, encodeVersion("a", 2, 1))
	f.putValue(deploymentKey, encodeVersion("b", 2, 2))
	f.restoreKey(deploymentKey, request)
	require.Equal(t, encodeVersion("b", 1, 2), f.getValue(deploymentKey))
}

func TestRevertFollowsManagedFieldsAndAppliedManifest(t *testing.T) {
	const ports = `"f:spec":{"f:template":{"f:spec":{"f:containers":{"k:{\"name\":\"web\"}":{"f:ports":{%s}}}}}}`
	const annotation = "kubectl.kubernetes.io/last-applied-configuration"
	newVersion := func(tcpName, udpName, tcpManager, udpManager string) *appsv1.Deployment {
		deployment := parsePodSpec(t, fmt.Sprintf(`containers: [{name: web, ports: [
			{containerPort: 53, protocol: TCP, name: %s}, {containerPort: 53, protocol: UDP, name: %s}]}]`,
			tcpName, udpName))
		deployment.Annotations = map[string]string{
			annotation: fmt.Sprintf(`{"tcp":%q,"udp":%q}`+"\n", tcpName, udpName),
		}
		for _, owned := range [][]string{{udpManager, "UDP"}, {tcpManager, "TCP"}} {
			fields := fmt.Sprintf(ports, `"k:{\"containerPort\":53,\"protocol\":\"`+owned[1]+`\"}":{"f:name":{}}`)
			deployment.ManagedFields = append(deployment.ManagedFields,
				metav1.ManagedFieldsEntry{Manager: owned[0], FieldsV1: metav1.NewFieldsV1("{" + fields + "}")})
		}
		return deployment
	}
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		f.restoreKey(deploymentKey, f.putVersions(newVersion("a", "b", "first", "second"),
			newVersion("c", "b", "reverted", "second"), newVersion("c", "d", "reverted", "later")))
		expected, actual := newVersion("a", "d", "first", "later"), readObject[*appsv1.Deployment](f, deploymentKey)
		require.Equal(t, expected.Spec, actual.Spec)
		require.Equal(t, expected.ObjectMeta, actual.ObjectMeta)
	})
}

func TestRevertAddsEntryOfRemovedMapToAppliedManifest(t *testing.T) {
	newVersion := func(spec, manifest string) *appsv1.Deployment {
		deployment := parsePodSpec(t, spec)
		deployment.Annotations = map[string]string{corev1.LastAppliedConfigAnnotation: manifest + "\n"}
		return deployment
	}
	f := startFixture(t)
	f.restoreKey(deploymentKey, f.putVersions(
		newVersion("nodeSelector: {disk: ssd, zone: a}", `{"list":[{"name":"a","size":1}],"nodeSelector":{"disk":"ssd","zone":"a"}}`),
		newVersion("nodeSelector: {disk: ssd}", `{"list":[{"name":"a"}],"nodeSelector":{"disk":"ssd"}}`),
		newVersion("", `{"list":[{"name":"b"}]}`)))
	require.JSONEq(t, `{"list":[{"name":"b"}],"nodeSelector":{"zone":"a"}}`,
		readObject[*appsv1.Deployment](f, deploymentKey).Annotations[corev1.LastAppliedConfigAnnotation])
}

func TestRevertIsGuardedAgainstLaterWrites(t *testing.T) {
	f := startFixture(t)
	old, base, live := newDeployment("web:1", 1), newDeployment("web:2", 2), newDeployment("web:2", 3)
	live.Spec.Replicas = new(int32(12))
	request := f.putVersions(old, base, live)
	planned := f.makePlan(client.SelectKey(deploymentKey), request)
	live.Spec.Replicas = new(int32(13))
	f.putObject(deploymentKey, live)
	require.ErrorIs(t, f.applyPlan(planned), client.ErrConflict)

	planned = f.makePlan(client.SelectKey(deploymentKey), request)
	live.Status.Replicas = 13
	f.putObject(deploymentKey, live)
	require.NoError(t, f.applyPlan(planned))
	old.Spec.Replicas, old.Status, old.Generation = live.Spec.Replicas, live.Status, 4
	require.Equal(t, kubetest.Encode(old), f.getValue(deploymentKey))
}

// FuzzMergeVersions requires that a merge of JSON objects succeeds, and is idempotent unless it has a conflict.
func FuzzMergeVersions(f *testing.F) {
	f.Add(
		`{"a":[{"name":"x"}]}`,
		`{"a":[{"name":"x","b":1},{"name":"y"}]}`,
		`{"a":[{"name":"y"},{"name":"z"}]}`,
		"spec.a[y]",
	)
	f.Add(`{"labels":{"":1}}`, `{"labels":[]}`, `{"labels":{"a.b":null}}`, `{.spec.labels.a\.b}`)
	f.Add(`[1]`, `null`, `"x"`, "[")
	f.Fuzz(func(t *testing.T, oldSpec, baseSpec, liveSpec, patternText string) {
		var versions []*kube.Object
		for _, spec := range []string{oldSpec, baseSpec, liveSpec} {
			const header = `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web"},"spec":`
			version, err := kube.Decode("/web", []byte(header+spec+"}"))
			if err != nil {
				return
			}
			versions = append(versions, version)
		}
		pattern, _ := kube.ParseFieldPattern(patternText)
		keptPaths, _ := kube.MatchPatterns([]kube.FieldPattern{pattern}, versions[0], versions[2])
		merged, conflicts, err := kube.MergeVersions("/web", versions[0], versions[1], versions[2], keptPaths)
		if err != nil || len(conflicts) > 0 {
			return
		}
		repeated, _, err := kube.MergeVersions("/web", versions[0], versions[1], merged, keptPaths)
		require.NoError(t, err)
		require.Empty(t, kube.DescribeChange(merged, repeated).Fields)
	})
}

func TestRevertCoversLaterEffectsOfControllers(t *testing.T) {
	f := startFixture(t)
	f.putReplicaClaim(1, "")
	request := kube.Request{Revision: f.putScaledStatefulSet(2), Prune: true}
	request.LastReverted = f.putScaledStatefulSet(1)
	f.putReplicaClaim(1, "", metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-1", UID: "uid-db-1"})
	f.deletePrefix(replicaClaimPrefix)
	require.Equal(t, []string{"create persistentvolumeclaim/data-db-1", "update statefulset/db"},
		listDecisions(f.makePlan(client.SelectPrefix(""), request)))

	f.putDatabaseEndpoints("192.0.2.1", nil)
	request.Revision, request.LastReverted = f.putDatabaseService(nil), f.putDatabaseService(databaseSelector)
	f.putDatabaseEndpoints("192.0.2.2", controllerLabels)
	f.putEndpointSlice("db-1", "db", endpointSliceController)
	planned := f.makePlan(client.SelectPrefix(""), request)
	require.Equal(t, []string{"update service/db", "delete endpointslice/db-1", "update endpoints/db"},
		listDecisions(planned))
	require.NoError(t, f.applyPlan(planned))
	require.Equal(t, "192.0.2.1", f.getDatabaseAddress())
}

func TestRevertRefusesWriteDuringPlan(t *testing.T) {
	f := startFixture(t)
	injector := &deletionInjector{KV: f.client.KV, t: t, key: deploymentKey}
	f.client.KV = injector
	for readCount := int64(1); injector.remainingReads.Load() <= 0; readCount++ {
		f.deletePrefix(deploymentKey)
		request := f.putVersions(newDeployment("web:1", 1), newDeployment("web:2", 2), newDeployment("web:2", 3))
		injector.remainingReads.Store(readCount)
		planned := f.makePlan(client.SelectPrefix(""), request)
		require.NotEqual(t, kube.ActionCreate, planned.Steps[0].Action, "deletion before read %d", readCount)
	}
}
