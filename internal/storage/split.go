package storage

// KeySplitter is implemented by the views that can divide a range without reading its keys.
type KeySplitter interface {
	// FindSplitKey returns the key that follows about keyCount keys from start on, or nil. It counts the live keys of
	// the newest revision, and affects only speed.
	FindSplitKey(start []byte, keyCount int64) []byte
}
