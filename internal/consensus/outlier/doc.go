// Package outlier decides which members are slow, which of them shed their clients, and who should lead.
//
// Members exchange probes on the connections of the log, so a round trip includes every queue and pause on the way.
// Each member compares the delay that it adds to its clients' calls with the one that a majority of the voters reports.
// The comparison is relative and asymmetric: the suspect's typical delay must exceed a multiple of the others' peak.
// So members that are equally slow or overloaded are no outliers.
//
// The decisions select who campaigns and which member clients use. Safety depends on neither. Every time is a
// parameter, read from the monotonic clock. See journal/slow-members.md.
package outlier
