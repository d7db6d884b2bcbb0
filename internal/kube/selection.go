package kube

// Keys is one key, or a range with etcd's conventions. It is assignable to and from client.Keys.
type Keys = struct{ Key, RangeEnd string }

// selectPrefix requires a prefix that ends with a slash.
func selectPrefix(prefix string) Keys { return Keys{prefix, prefix[:len(prefix)-1] + string('/'+1)} }

// Selection is a set of keys.
type Selection struct {
	Keys Keys
	// Namespace, if not empty, narrows Keys, which is then the API server's prefix, to that Namespace and its content.
	Namespace string
	// WithClusterScoped adds the cluster-scoped objects, except other Namespaces, to those of Namespace.
	WithClusterScoped bool
}

// SelectNamespace selects a Namespace object and the objects in it.
func SelectNamespace(prefix, namespace string) Selection {
	return Selection{Keys: selectPrefix(prefix), Namespace: namespace}
}

// SelectRef selects the key of ref or, without a Name, all keys that match it.
func SelectRef(ref Ref) Selection {
	if ref.Name == "" {
		return Selection{Keys: selectPrefix(ref.GetKey())}
	}
	return Selection{Keys: Keys{Key: ref.GetKey()}}
}

// IsSingleKey reports whether the selection names one key.
func (s Selection) IsSingleKey() bool { return s.Keys.RangeEnd == "" }

// ContainsKey reports whether a key in Keys is selected.
func (s Selection) ContainsKey(key string) bool {
	if s.Namespace == "" {
		return true
	}
	ref := ParseKey(s.Keys.Key, key)
	if ref.Path == PathNamespaces {
		return ref.Name == s.Namespace
	}
	return ref.Namespace == s.Namespace || s.WithClusterScoped && ref.Path != "" && ref.Namespace == ""
}

// SelectsKey reports whether any key is selected.
func (s Selection) SelectsKey(key string) bool {
	return key == s.Keys.Key || key > s.Keys.Key && (key < s.Keys.RangeEnd || s.Keys.RangeEnd == "\x00") && s.ContainsKey(key)
}
