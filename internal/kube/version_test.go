package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	definitionPrefix    = "/registry/apiextensions.k8s.io/customresourcedefinitions/"
	widgetDefinitionKey = definitionPrefix + "widgets.example.com"
	widgetKey           = "/registry/example.com/widgets/web"
	bothVersions        = `"versions":[{"name":"v1"},{"name":"v2","storage":true,"subresources":{"status":{}}}]`
)

func formatDefinition(name, specFields, storedVersions string) string {
	return fmt.Sprintf(`{"apiVersion":"apiextensions.k8s.io/v1","kind":"CustomResourceDefinition","metadata":{"name":%q},`+
		`"spec":{%s},"status":{"storedVersions":[%s]}}`, name, specFields, storedVersions)
}

func (f *fixture) putWidgetDefinition(specFields, storedVersions string) (revision int64) {
	return f.putValue(widgetDefinitionKey, formatDefinition("widgets.example.com", specFields, storedVersions))
}

func formatWidget(version string, size int, phase string) string {
	return fmt.Sprintf(`{"apiVersion":"example.com/%s","kind":"Widget","metadata":{"name":"web"},"spec":{"size":%d},"status":{"phase":%q}}`, version, size, phase)
}

func TestLiveStatusSurvivesChangeOfStorageVersion(t *testing.T) {
	f := startFixture(t)
	keys, request := client.SelectKey(widgetKey), kube.Request{Revision: f.putValue(widgetKey, formatWidget("v1", 1, "Pending"))}
	f.putWidgetDefinition(bothVersions+`,"conversion":{"strategy":"Webhook"}`, `"v1","v2"`)
	f.putValue(widgetKey, formatWidget("v2", 1, "Paid"))
	requireDecision(t, f.makePlan(keys, request), kube.ActionUnchanged, "")
	f.putValue(widgetKey, formatWidget("v2", 2, "Paid"))
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "cannot be converted")

	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	f.restoreKey(widgetKey, request)
	require.JSONEq(t, formatWidget("v2", 1, "Paid"), f.getValue(widgetKey))
}

func TestDifferentStatusIsReportedWithoutSubresource(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	keys, request := client.SelectKey(widgetKey), kube.Request{Revision: f.putValue(widgetKey, formatWidget("v1", 1, "Good"))}
	f.putValue(widgetKey, formatWidget("v1", 1, "Bad"))
	requireDecision(t, f.makePlan(keys, request), kube.ActionConflict, "no status subresource")
	f.putValue(widgetKey, formatWidget("v1", 2, "Bad"))
	requireDecision(t, f.makePlan(keys, request), kube.ActionUpdate, "no status subresource")
}

func TestRestoreWritesOnlyVersionsThatDefinitionListsAsStored(t *testing.T) {
	f := startFixture(t)
	request := kube.Request{Revision: f.putWidgetDefinition(`"versions":[{"name":"v1","storage":true},{"name":"v2"}]`, `"v1"`), ObjectOnly: true}
	f.putValue(widgetKey, formatWidget("v1", 1, "Paid"))
	f.deletePrefix(widgetKey)
	f.putWidgetDefinition(bothVersions+`,"conversion":{"strategy":"Webhook"}`, `"v2"`)
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), undelete), kube.ActionConflict, "status.storedVersions")
	f.putWidgetDefinition(bothVersions, `"v2"`)
	f.restoreKey(widgetKey, undelete)
	require.JSONEq(t, formatWidget("v2", 1, "Paid"), f.getValue(widgetKey))

	f.restoreKey(widgetDefinitionKey, request)
	require.Contains(t, f.getValue(widgetDefinitionKey), `"storedVersions":["v2","v1"]`)
}

func TestDefinitionNeedsServiceOfItsConversionWebhook(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions+`,"conversion":{"strategy":"Webhook","webhook":{"clientConfig":{"service":{"namespace":"shop","name":"web"}}}}`, `"v2"`)
	f.putObject("/registry/services/specs/shop/web", &corev1.Service{ObjectMeta: kubetest.NewMetadata("web")})
	f.deletePrefix("/registry/")
	requireDecision(t, f.makePlan(client.SelectKey(widgetDefinitionKey), undelete), kube.ActionConflict, "without service/web")
	plan := f.makePlan(client.SelectPrefix("/registry/"), undelete)
	require.Len(t, plan.ListSteps(kube.Action.IsWrite), 3)
	require.NoError(t, f.applyPlan(plan))
}

func TestCustomResourcePrecedesShortNameAndAbsentBuiltinType(t *testing.T) {
	f := startFixture(t)
	for plural, kind := range map[string]string{"workloads": "Workload", "quotas": "Quota", "services": "Service", "podgroups": "PodGroup"} {
		name := plural + ".example.com"
		f.putValue(definitionPrefix+name, formatDefinition(name, fmt.Sprintf(`"group":"example.com","names":{"kind":%q,"plural":%q,"shortNames":["cm"]}`, kind, plural), ""))
	}
	f.putValue("/registry/podgroups/shop/web", "")
	for typeName, expectedPath := range map[string]string{
		"workloads": "example.com/workloads", "quota": "example.com/quotas", "workloads.scheduling.k8s.io": "workloads",
		"services": "services/specs", "podgroups": "podgroups", "cm": "configmaps",
	} {
		resource, err := f.store.FindResource(clustertest.NewContext(t), typeName)
		require.NoError(t, err)
		require.Equal(t, expectedPath, resource.Path, typeName)
	}
}
