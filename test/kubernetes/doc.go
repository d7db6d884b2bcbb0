// Package kubernetes tests revstore and revctl under a real kube-apiserver and kube-controller-manager, through kubectl.
// The three programs must be on PATH. There are no nodes, so Pods stay Pending.
package kubernetes
