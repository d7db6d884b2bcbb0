package kinds

import (
	"context"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// CheckCredential skips a Secret with which the API server would accept a revoked token again, and names the access
// that a binding grants.
func (e *Evaluation) CheckCredential(_ context.Context, step *plan.Step) {
	switch step.Ref.Path {
	case kube.PathSecrets:
		// Only a Secret with this name is a bootstrap token, which also identifies an encrypted one.
		isToken := step.Ref.Namespace == metav1.NamespaceSystem &&
			strings.HasPrefix(step.Ref.Name, "bootstrap-token-") ||
			kube.ConvertEntry[corev1.Secret](step.Source).Type == corev1.SecretTypeServiceAccountToken
		if isToken && !e.request.ReviveCredentials {
			step.SetAction(kube.ActionSkip,
				"a revoked token could be valid again; create a new one, or give --revive-credentials")
		} else if isToken {
			step.AddDetail("its token is valid again")
		}
	case "rolebindings", "clusterrolebindings":
		binding := kube.ConvertEntry[rbacv1.RoleBinding](step.Source)
		liveSubjects := kube.ConvertEntry[rbacv1.RoleBinding](step.Live).Subjects
		for _, subject := range binding.Subjects {
			if !slices.Contains(liveSubjects, subject) {
				step.AddDetail("grants %s %s to %s %s", binding.RoleRef.Kind, binding.RoleRef.Name, subject.Kind,
					subject.Name)
			}
		}
	}
}

// replaceUID gives the document the step's NewUID, if any, and states the effect on tokens and on the garbage
// collector.
func (e *Evaluation) replaceUID(step *plan.Step, recreated *kube.Document) {
	if step.NewUID != "" {
		recreated.SetUID(step.NewUID)
	}
	switch hasTokens := slices.Contains(kube.TokenResources, step.Ref.Path); {
	case e.request.ThroughAPI:
	case hasTokens && step.NewUID != "":
		step.AddDetail("with a new UID, so that its tokens stay revoked; --revive-credentials keeps the old one")
	case hasTokens:
		step.AddDetail("its unexpired tokens are valid again")
		if step.HadDependents {
			step.AddDetail("restart kube-controller-manager, whose garbage collector regards this UID as absent")
		}
	case step.NewUID != "":
		step.AddDetail("with a new UID, because the garbage collector regards the old one as absent")
	}
}
