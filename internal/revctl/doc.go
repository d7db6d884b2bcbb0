// Package revctl implements the revctl command line. docs/revctl.md is its manual.
//
// Results go to standard output in the format that --output selects. Prompts, progress and notes go to standard error.
// Control characters in keys and values are escaped everywhere, except by "get --raw". A command that overwrites or
// discards data asks first, unless --yes is given.
//
// Run keeps no global state, so calls may be concurrent.
package revctl
