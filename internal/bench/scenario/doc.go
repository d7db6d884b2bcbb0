// Package scenario holds the scripts that revbench runs on a load.Session: fixed rates, the capacity
// search, and the scenarios that measure catch-up, recovery, failover, lists and history under load.
//
// A scenario begins with a baseline step, to which the latency and memory of its other steps can be
// compared, and reports its own figures as step measurements. The load is verified as in any run.
package scenario
