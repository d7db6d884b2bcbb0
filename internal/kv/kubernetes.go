package kv

import "bytes"

// KubernetesPrefix is the default storage prefix of kube-apiserver. Every other one starts with a slash too.
const KubernetesPrefix = "/registry/"

const secretsSegment = "/secrets/"

// IsSecretKey reports whether key has the form of a Kubernetes Secret's: PREFIX/secrets/NAMESPACE/NAME.
func IsSecretKey(key []byte) bool {
	namespaceEnd := max(0, bytes.LastIndexByte(key, '/'))
	resourceEnd := bytes.LastIndexByte(key[:namespaceEnd], '/')
	return bytes.HasSuffix(key[:resourceEnd+1], []byte(secretsSegment)) && key[0] == '/'
}

// SelectsSecrets reports whether the bounds of r show a request for Kubernetes Secrets: one of them, or a range within
// their resource. Other ranges can contain Secrets too.
func (r Range) SelectsSecrets() bool {
	if r.IsSingleKey() {
		return IsSecretKey(r.Start)
	}
	storagePrefix, _, isFound := bytes.Cut(r.Start, []byte(secretsSegment))
	// Deeper within the default prefix, the segment is usually a namespace of another resource.
	if !isFound || r.Start[0] != '/' || bytes.HasPrefix(storagePrefix, []byte(KubernetesPrefix)) {
		return false
	}
	return len(r.End) > 0 && string(r.End) <= string(storagePrefix)+"/secrets0"
}
