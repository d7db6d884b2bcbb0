package kube

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// tokenResources are recreated with a new UID, because a token that names the old one would be valid again.
var tokenResources = []string{pathServiceAccounts, pathPods, pathNodes, pathSecrets, pathMutatingWebhooks, pathValidatingWebhooks}

// uidSuffixBytes is the size of the last group of a UUID.
const uidSuffixBytes = 6

// getUIDPrefix returns the part of uid that renewUID keeps. It has 74 random bits.
func getUIDPrefix(uid types.UID) types.UID {
	separatorIndex := len(uid) - 2*uidSuffixBytes - 1
	if separatorIndex < 0 || uid[separatorIndex] != '-' {
		return uid
	}
	return uid[:separatorIndex]
}

// renewUID returns a UID that is new to Kubernetes, but by which a later restore recognizes the object.
func renewUID(uid types.UID) types.UID {
	var suffix [uidSuffixBytes]byte
	rand.Read(suffix[:])
	return types.UID(fmt.Sprintf("%s-%x", getUIDPrefix(uid), suffix))
}

func isSameObject(a, b types.UID) bool { return getUIDPrefix(a) == getUIDPrefix(b) }

// checkCredential skips a Secret with which the API server would accept a revoked token again, and names the access
// that a binding grants.
func (e *evaluation) checkCredential(_ context.Context, step *Step) {
	switch step.Ref.Path {
	case pathSecrets:
		// Only a Secret with this name is a bootstrap token, which also identifies an encrypted one.
		isToken := step.Ref.Namespace == metav1.NamespaceSystem && strings.HasPrefix(step.Ref.Name, "bootstrap-token-") ||
			convertEntry[corev1.Secret](step.source).Type == corev1.SecretTypeServiceAccountToken
		if isToken && !e.request.ReviveCredentials {
			step.setAction(ActionSkip, "a revoked token could be valid again; create a new one, or give --revive-credentials")
		} else if isToken {
			step.addDetail("its token is valid again")
		}
	case "rolebindings", "clusterrolebindings":
		binding, liveSubjects := convertEntry[rbacv1.RoleBinding](step.source), convertEntry[rbacv1.RoleBinding](step.live).Subjects
		for _, subject := range binding.Subjects {
			if !slices.Contains(liveSubjects, subject) {
				step.addDetail("grants %s %s to %s %s", binding.RoleRef.Kind, binding.RoleRef.Name, subject.Kind, subject.Name)
			}
		}
	}
}

// replaceUID keeps the tokens invalid that the deletion of the step's object revoked, and keeps the garbage collector,
// which caches the UID of a deleted owner as absent, from deleting the object's later dependents.
func (e *evaluation) replaceUID(step *Step, recreated *document, hasTokens bool) {
	if e.request.ReviveCredentials && hasTokens {
		step.addDetail("its unexpired tokens are valid again")
		if step.hadDependents {
			step.addDetail("restart kube-controller-manager, whose garbage collector regards this UID as absent")
		}
		return
	}
	if step.newUID == "" {
		step.newUID = renewUID(step.sourceUID)
	}
	recreated.setUID(step.newUID)
	if hasTokens {
		step.addDetail("with a new UID, so that its tokens stay revoked; --revive-credentials keeps the old one")
	} else {
		step.addDetail("with a new UID, because the garbage collector regards the old one as absent")
	}
}
