package kube_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

func (f *fixture) putWidgetStatus(size int, phase string, managers ...string) (revision int64) {
	var entries []string
	for _, manager := range managers {
		entries = append(entries, fmt.Sprintf(`{"manager":%q,"operation":"Update","fieldsType":"FieldsV1","fieldsV1":{"f:status":{"f:phase":{}}}}`, manager))
	}
	metadata := `"name":"web","managedFields":[` + strings.Join(entries, ",") + "]"
	return f.putValue(widgetKey, strings.Replace(formatWidget("v1", size, phase), `"name":"web"`, metadata, 1))
}

func TestStatusWithoutSubresourceIsRestoredIfOnlyUsersWroteIt(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	request := kube.Request{Revision: f.putWidgetStatus(1, "Good", "kubectl-create")}
	for _, size := range []int{1, 2} {
		f.putWidgetStatus(size, "Bad", "kubectl-patch")
		f.restoreKey(widgetKey, request)
		require.Contains(t, f.getValue(widgetKey), `"spec":{"size":1},"status":{"phase":"Good"}`)
		require.NotContains(t, f.getValue(widgetKey), "kubectl-patch")
	}

	f.putWidgetStatus(1, "Bad", "kubectl-patch")
	plan := f.makePlan(client.SelectKey(widgetKey), request)
	f.putWidgetStatus(1, "Edited", "kubectl-patch")
	require.ErrorIs(t, f.applyPlan(plan), client.ErrConflict)
}

func TestControllerStatusWithoutSubresourceNeedsRepeatWork(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	request := kube.Request{Revision: f.putWidgetStatus(1, "Running", "engine")}
	f.putWidgetStatus(2, "Finished", "engine")
	f.restoreKey(widgetKey, request)
	require.Contains(t, f.getValue(widgetKey), `"spec":{"size":1},"status":{"phase":"Finished"}`)

	// A manifest with "status: {}" gives its manager an empty field set.
	f.putWidgetStatus(2, "Finished", "kubectl-create", "engine")
	f.putValue(widgetKey, strings.Replace(f.getValue(widgetKey), `{"f:phase":{}}`, "{}", 1))
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), request), kube.ActionUpdate, "is kept")

	f.putWidgetStatus(2, "Finished", "engine", "kubectl-patch")
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), request), kube.ActionConflict, "--repeat-work")
	request.RepeatWork = true
	f.restoreKey(widgetKey, request)
	require.Contains(t, f.getValue(widgetKey), `"status":{"phase":"Running"}`)
}

func TestUserStatusChangeIsReportedByDiffAndVerify(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	request := kube.Request{Revision: f.putWidgetStatus(1, "Good", "kubectl-create")}
	good := decodeObject(t, widgetKey, f.getValue(widgetKey))
	f.putWidgetStatus(1, "Bad", "kubectl-patch")
	plan := f.makePlan(client.SelectKey(widgetKey), request)
	assert.False(t, kube.IsRoutine(plan.Steps[0].Ref, good, decodeObject(t, widgetKey, f.getValue(widgetKey))))
	require.NoError(t, f.applyPlan(plan))
	f.putWidgetStatus(1, "Bad", "kubectl-patch")
	findings, err := plan.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, findings, 1)
}

func TestNestedStatusChangeIsConflictOnlyInFieldOfUser(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	putStatus := func(size int, status string) int64 {
		var entries []string
		for manager, name := range map[string]string{"kubectl-patch": "user", "engine": "controller"} {
			if strings.Contains(status, name) {
				entries = append(entries, fmt.Sprintf(`{"manager":%q,"operation":"Update","fieldsType":"FieldsV1","fieldsV1":{"f:status":{"f:phase":{"f:%s":{}}}}}`, manager, name))
			}
		}
		replacer := strings.NewReplacer(`"name":"web"`, `"name":"web","managedFields":[`+strings.Join(entries, ",")+"]", `"STATUS"`, status)
		return f.putValue(widgetKey, replacer.Replace(formatWidget("v1", size, "STATUS")))
	}
	request := kube.Request{Revision: putStatus(1, `{"user":1,"controller":1}`)}
	for status, expectedAction := range map[string]kube.Action{
		`{"user":1,"controller":2}`: kube.ActionUpdate, `{"user":2,"controller":1}`: kube.ActionConflict, `{"controller":1}`: kube.ActionConflict,
	} {
		putStatus(2, status)
		requireDecision(t, f.makePlan(client.SelectKey(widgetKey), request), expectedAction, "--repeat-work")
	}
}

func TestStatusChangeAfterPlanIsNotReverted(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	request := kube.Request{Revision: f.putWidgetStatus(1, "Good", "kubectl-create")}
	f.putWidgetStatus(2, "Good", "kubectl-create")
	plan := f.makePlan(client.SelectKey(widgetKey), request)
	f.putWidgetStatus(2, "Edited", "kubectl-patch")
	require.ErrorIs(t, f.applyPlan(plan), client.ErrConflict)
}

// formatManagedWidget takes the JSON of the status, and the field set of each manager's part of it.
func formatManagedWidget(size int, status string, fieldSets map[string]string) string {
	var entries []string
	for manager, fieldSet := range fieldSets {
		entries = append(entries, fmt.Sprintf(`{"manager":%q,"operation":"Update","fieldsType":"FieldsV1","fieldsV1":{"f:status":%s}}`, manager, fieldSet))
	}
	replacer := strings.NewReplacer(`"name":"web"`, `"name":"web","managedFields":[`+strings.Join(entries, ",")+"]", `{"phase":"STATUS"}`, status)
	return replacer.Replace(formatWidget("v1", size, "STATUS"))
}

func TestEmptyMapInStatusOfManifestIsNoConflict(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	fieldSets := map[string]string{"kubectl-create": `{"f:health":{}}`, "engine": `{"f:health":{"f:state":{}}}`}
	request := kube.Request{Revision: f.putValue(widgetKey, formatManagedWidget(1, `{"health":{"state":1}}`, fieldSets))}
	f.putValue(widgetKey, formatManagedWidget(2, `{"health":{"state":2}}`, fieldSets))
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), request), kube.ActionUpdate, "is kept")
}

func TestChangeOfScalarStatusIsRoutineOnlyForController(t *testing.T) {
	ref := kube.Ref{Prefix: "/registry/", Path: "example.com/widgets", Namespace: "shop", Name: "web"}
	for manager, expected := range map[string]bool{"kubectl-patch": false, "engine": true} {
		previous := decodeObject(t, widgetKey, formatManagedWidget(1, `"enabled"`, map[string]string{"kubectl-create": "{}"}))
		current := decodeObject(t, widgetKey, formatManagedWidget(1, `"disabled"`, map[string]string{manager: "{}"}))
		require.Equal(t, expected, kube.IsRoutine(ref, previous, current), manager)
	}
}
