package kinds

import (
	"bytes"
	"context"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// immutableFields holds, for each built-in resource whose objects can be overwritten, the fields that no update may
// change. Two versions of one object never differ in them, but two objects with one name can.
var immutableFields = map[string]string{
	kube.PathAPIServices:        "",
	kube.PathCRDs:               "spec.scope spec.names.kind",
	kube.PathConfigMaps:         "",
	kube.PathCronJobs:           "",
	kube.PathDaemonSets:         "spec.selector",
	kube.PathDeployments:        "spec.selector",
	kube.PathEndpoints:          "",
	kube.PathMutatingWebhooks:   "",
	kube.PathNamespaces:         "spec.finalizers",
	kube.PathQuotas:             "spec.scopes",
	kube.PathReplicaSets:        "spec.selector",
	kube.PathSecrets:            "type",
	kube.PathServiceAccounts:    "",
	kube.PathServices:           "spec.clusterIP spec.loadBalancerClass",
	kube.PathStatefulSets:       "spec.selector spec.serviceName spec.podManagementPolicy spec.volumeClaimTemplates",
	kube.PathValidatingWebhooks: "",
	"clusterrolebindings":       "roleRef",
	"clusterroles":              "",
	"horizontalpodautoscalers":  "",
	"ingress":                   "",
	"ingressclasses":            "spec.controller",
	"limitranges":               "",
	"networkpolicies":           "",
	"poddisruptionbudgets":      "",
	"podtemplates":              "",
	"priorityclasses":           "value preemptionPolicy",
	"rolebindings":              "roleRef",
	"roles":                     "",
	"storageclasses":            "provisioner parameters reclaimPolicy volumeBindingMode",
}

// CanOverwrite reports whether CheckOverwrite accepts any object of the resource of ref.
func CanOverwrite(ref kube.Ref) bool {
	_, isKnown := immutableFields[ref.Path]
	return isKnown || ref.IsCustom()
}

// CheckOverwrite refuses to give a live object the content of another if it cannot have that content.
func (e *Evaluation) CheckOverwrite(ctx context.Context, step *plan.Step) {
	if !step.Overwrites {
		return
	}
	const remedy = "delete the live object first, or exclude it"
	for field := range strings.FieldsSeq(immutableFields[step.Ref.Path]) {
		if !kube.HasEqualField(step.Source.Object, step.Live.Object, strings.Split(field, ".")) {
			step.SetAction(kube.ActionConflict, "its %s differs in the live object, and is immutable; %s", field,
				remedy)
			return
		}
	}
	switch {
	case step.Ref.Path == kube.PathClaims:
		step.SetAction(kube.ActionConflict, "the live claim is another one, and cannot be bound to the old volume; %s",
			remedy)
	case !CanOverwrite(step.Ref):
		step.SetAction(kube.ActionConflict, "a %s cannot be overwritten; %s", step.Ref.GetTypeName(), remedy)
	case step.Ref.Path == kube.PathServices && HasSelector(step.Live) && LacksSelector(step.Source):
		step.SetAction(kube.ActionConflict, "the endpoints of the live Service's selector would remain; %s", remedy)
	case step.Ref.IsCustom() && e.hasTransitionRules(ctx, step.Ref) && !e.request.AllowUnchecked:
		step.RefuseUnchecked("its CRD has rules with oldSelf, which may forbid this update")
	default:
		step.AddDetail("overwrites the object that has its name now")
	}
}

func (e *Evaluation) hasTransitionRules(ctx context.Context, ref kube.Ref) bool {
	definition := e.GetResult(ctx, kube.Ref{Prefix: ref.Prefix, Path: kube.PathCRDs, Name: ref.GetTypeName()}.GetKey())
	return definition.GetObject() != nil && bytes.Contains(definition.Object.Value, []byte("oldSelf"))
}
