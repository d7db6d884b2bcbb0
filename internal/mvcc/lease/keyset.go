package lease

import "iter"

// keySet holds the keys of a lease. A lock or a session has one key, for which a map would triple the memory of the
// lease and double the objects that the garbage collector marks.
type keySet struct {
	// inline is a key that is not in others, or empty.
	inline string
	others map[string]struct{}
	// bounds is set with others, and covers each key that has been in it.
	bounds *keyBounds
}

type keyBounds struct{ minKey, maxKey string }

// addKey takes a key that is not in the set, and returns the growth of measureMemory.
func (s *keySet) addKey(key []byte) (addedBytes int) {
	switch added := string(key); {
	case s.inline == "" && len(key) > 0:
		s.inline = added
	case s.others == nil:
		s.others, s.bounds, addedBytes = map[string]struct{}{added: {}}, &keyBounds{added, added}, keySetBytes
	default:
		s.others[added] = struct{}{}
		s.bounds.minKey, s.bounds.maxKey = min(s.bounds.minKey, added), max(s.bounds.maxKey, added)
	}
	return addedBytes + keyOverheadBytes + len(key)
}

// removeKey takes a key that is in the set, and returns the decrease of measureMemory.
func (s *keySet) removeKey(key []byte) (removedBytes int) {
	if s.inline == string(key) && len(key) > 0 {
		s.inline = ""
	} else {
		delete(s.others, string(key))
	}
	return keyOverheadBytes + len(key)
}

func (s *keySet) countKeys() int { return min(len(s.inline), 1) + len(s.others) }

// iterateKeys yields the keys in no particular order.
func (s *keySet) iterateKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		if s.inline != "" && !yield(s.inline) {
			return
		}
		for key := range s.others {
			if !yield(key) {
				return
			}
		}
	}
}

func (s *keySet) measureMemory() (totalBytes int) {
	if s.others != nil {
		totalBytes = keySetBytes
	}
	for key := range s.iterateKeys() {
		totalBytes += keyOverheadBytes + len(key)
	}
	return totalBytes
}
