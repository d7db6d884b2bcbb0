package segment

// FindSplitKey implements storage.KeySplitter.
func (v *view) FindSplitKey(start []byte, keyCount int64) []byte {
	return v.keys.FindKeyAfter(start, keyCount)
}
