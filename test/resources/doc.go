// Package resources sends random legal requests to three real members that have little memory, small disks and few file
// descriptors. They must stay within those, keep serving a well-behaved client, and recover without an operator.
//
//	go test -C test/resources -count=1 -v . -seed 2 -scale 10
//
// BenchmarkScaling measures each known way to exhaust a member at two sizes.
//
//	go test -C test/resources -run - -bench . -benchtime 1x -timeout 30m
package resources
