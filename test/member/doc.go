// Package member tests members as real processes: flags, TLS, membership, recovery and disk space.
package member
