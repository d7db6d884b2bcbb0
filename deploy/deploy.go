// Package deploy holds the shipped manifests.
package deploy

import _ "embed" // For go:embed.

// StaticPod is the manifest of the first of three members on kubeadm's control plane nodes.
//
//go:embed static-pod.yaml
var StaticPod string
