// Package kubeadm tests init, join, migration, upgrade and restore with the real kubeadm, in Linux namespaces.
// A stand-in for the kubelet runs the commands of the static Pods as processes. It needs root and the flag -kubeadm.
package kubeadm
