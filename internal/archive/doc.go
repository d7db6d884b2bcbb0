// Package archive continuously copies a cluster to an object store, and restores any archived point.
//
// An archive is a chain of numbered manifests, one for each point. A manifest lists the files with the events since the
// previous point, and occasionally those of a base, which is a backup. Files precede their manifest, nothing is ever
// replaced, and only one writer can create a number. So a kill or a second writer leaves at most unlisted files.
//
// The format is described in docs/formats/archive.md.
package archive
