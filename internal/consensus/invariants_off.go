//go:build !invariants

package consensus

// The checks scan every queue after every input, so only the simulation is built with them. See journal/consensus-structure.md.
const areInvariantsChecked = false
