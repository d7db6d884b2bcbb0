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
// their resource under the default prefix. Other ranges can contain Secrets too, but only their keys can tell: elsewhere,
// the segment can also be a namespace, or a directory of another application.
func (r Range) SelectsSecrets() bool {
	if r.IsSingleKey() {
		return IsSecretKey(r.Start)
	}
	const resource = KubernetesPrefix + "secrets"
	return bytes.HasPrefix(r.Start, []byte(resource+"/")) && len(r.End) > 0 && string(r.End) <= resource+"0"
}
