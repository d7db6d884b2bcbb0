package kube_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const widgetJSON = `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web"}}`

const secretYAML = "apiVersion: v1\ndata:\n  key: dmFsdWU=\nkind: Secret\nmetadata:\n  name: token\n"

func TestDecodeClassifiesValues(t *testing.T) {
	deployment := kubetest.Encode(newDeployment("web:1", 1))
	for name, test := range map[string]struct {
		key, value  string
		expectedErr error
	}{
		"protobuf":           {deploymentKey, deployment, nil},
		"custom resource":    {"/registry/example.com/widgets/web", widgetJSON, nil},
		"stored manifest":    {"/config/manifest", widgetJSON, kube.ErrNotObject},
		"other JSON":         {deploymentKey, `{"kind": 1}`, kube.ErrNotObject},
		"YAML":               {"/other/secrets/shop/token", secretYAML, kube.ErrUndecodable},
		"YAML manifest":      {"/config/token", secretYAML, kube.ErrNotObject},
		"empty":              {deploymentKey, "", kube.ErrNotObject},
		"encrypted":          {deploymentKey, "k8s:enc:kms:v2:name:\x01", kube.ErrEncrypted},
		"truncated protobuf": {deploymentKey, deployment[:40], kube.ErrUndecodable},
		"truncated JSON":     {deploymentKey, widgetJSON[:50], kube.ErrUndecodable},
		"unknown kind":       {deploymentKey, "k8s\x00\x0a\x07\x0a\x02v9\x12\x01X", kube.ErrUndecodable},
	} {
		_, err := kube.Decode(test.key, []byte(test.value))
		require.ErrorIs(t, err, test.expectedErr, name)
	}
}

func TestGetContentMasksCopiesOfSecretData(t *testing.T) {
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db"), Data: map[string][]byte{"password": []byte("current-password")}}
	secret.Annotations = map[string]string{
		"kubectl.kubernetes.io/last-applied-configuration": `{"stringData":{"password":"earlier-password"}}`,
		"example.com/url":  "postgres://shop:current-password@db",
		"example.com/team": "checkout",
	}
	content, err := decodeObject(t, "db", kubetest.Encode(secret)).GetContent(kube.DisplayOptions{}, nil)
	require.NoError(t, err)
	encoded, err := json.Marshal(content)
	require.NoError(t, err)
	require.JSONEq(t, `{"apiVersion": "v1", "kind": "Secret", "data": {"password": "***"},
		"metadata": {"name": "db", "namespace": "shop", "uid": "uid-db", "annotations": {"example.com/team": "checkout",
			"example.com/url": "***", "kubectl.kubernetes.io/last-applied-configuration": "***"}}}`, string(encoded))
}

func TestGetContentMasksEscapedCopiesOfSecretData(t *testing.T) {
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db"), Data: map[string][]byte{"key": []byte("first line\nlast\n"), "password": []byte(`a"b<c/é`)}}
	for _, annotation := range []string{`{"key":"first line\nlast"}`, "key: |\n  first line\n  last", `"a\"b\u003cc\/\u00e9"`, `"\"a\\\"b<c/é\""`, "db://shop:a%22b%3Cc%2F%C3%A9@db"} {
		secret.Annotations = map[string]string{"copy": annotation, "other": `{"text":"100%\n"}`}
		content, err := decodeObject(t, "db", kubetest.Encode(secret)).GetContent(kube.DisplayOptions{}, nil)
		require.NoError(t, err)
		require.Equal(t, map[string]any{"copy": "***", "other": `{"text":"100%\n"}`}, content["metadata"].(map[string]any)["annotations"])
	}
}

func TestDescribeChangeNamesNoManagerForRemoval(t *testing.T) {
	configMap := &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("web"), Data: map[string]string{"a": "1", "b": "2"}}
	configMap.Finalizers = []string{"first", "second"}
	encodeWithFields := func(fields string) *kube.Object {
		configMap.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "argocd", Time: new(metav1.NewTime(time.Unix(1000, 0))), FieldsV1: metav1.NewFieldsV1(fields)}}
		return decodeObject(t, "web", kubetest.Encode(configMap))
	}
	previous := encodeWithFields(`{"f:data":{"f:a":{},"f:b":{}},"f:metadata":{"f:finalizers":{}}}`)
	configMap.Data, configMap.Finalizers = map[string]string{"a": "1"}, []string{"first"}
	current := encodeWithFields(`{"f:data":{"f:a":{}},"f:metadata":{"f:finalizers":{}}}`)
	require.Equal(t, kube.Change{Fields: []string{"data.b", "metadata.finalizers"}}, kube.DescribeChange(previous, current))
}

func TestDescribeChangeFindsManagerWithinOneSecond(t *testing.T) {
	stamp := new(metav1.NewTime(time.Unix(1000, 0)))
	deployment := newDeployment("web:1", 1)
	deployment.ManagedFields = []metav1.ManagedFieldsEntry{
		{Manager: "controller", Time: stamp, FieldsV1: metav1.NewFieldsV1(`{"f:status":{"f:replicas":{}}}`)},
		{Manager: "helm", Time: stamp, FieldsV1: metav1.NewFieldsV1(`{"f:spec":{"f:template":{}}}`)},
	}
	previous := decodeObject(t, deploymentKey, kubetest.Encode(deployment))

	deployment.Status.Replicas = 1
	current := decodeObject(t, deploymentKey, kubetest.Encode(deployment))
	require.Equal(t, kube.Change{Manager: "controller", Fields: []string{"status.replicas"}}, kube.DescribeChange(previous, current))
	require.True(t, kube.IsRoutine(kube.Ref{}, previous, current))

	deployment.Spec.Template.Spec.Containers = append([]corev1.Container{{Name: "proxy"}}, deployment.Spec.Template.Spec.Containers...)
	current = decodeObject(t, deploymentKey, kubetest.Encode(deployment))
	expected := kube.Change{Manager: "helm", Fields: []string{"spec.template.spec.containers[proxy]", "status.replicas"}}
	require.Equal(t, expected, kube.DescribeChange(previous, current))
	require.False(t, kube.IsRoutine(kube.Ref{}, previous, current))
}

func FuzzDecode(f *testing.F) {
	deployment := kubetest.Encode(newDeployment("web:1", 1))
	f.Add([]byte(deployment))
	f.Add([]byte(kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("web"), Data: map[string][]byte{"password": []byte("password")}})))
	f.Add([]byte(widgetJSON))
	baseline := decodeObject(f, deploymentKey, deployment)
	f.Fuzz(func(t *testing.T, value []byte) {
		object, err := kube.Decode(deploymentKey, value)
		if err != nil {
			return
		}
		_, _ = object.GetContent(kube.DisplayOptions{}, baseline)
		kube.DescribeChange(baseline, object)
		require.Empty(t, kube.DescribeChange(object, object).Fields)
		require.True(t, kube.IsRoutine(kube.Ref{}, object, object))
	})
}
