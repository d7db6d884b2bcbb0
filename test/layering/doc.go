// Package layering checks the imports of the packages under internal/ and of client against docs/architecture.md.
package layering
