// Package result holds what a benchmark run records, verifies it and summarizes it.
//
// Each load-generating process records one Share. Merge checks that the shares of a run agree,
// which proves that every watch stream received exactly the acknowledged writes, and only then
// returns a Result. A run in one process is a run with one share.
//
// Histogram.Record and Histogram.Add may be called concurrently; nothing else may.
package result
