//go:build invariants

package consensus

const areInvariantsChecked = true
