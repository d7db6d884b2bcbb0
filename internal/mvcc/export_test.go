package mvcc

import "github.com/voskar-cloud/revstore/internal/auth"

// GetLastCaller returns the caller with which the last command was applied.
func (s *Store) GetLastCaller() auth.Identity { return s.applier.caller }
