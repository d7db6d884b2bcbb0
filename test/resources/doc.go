// Package resources sends random legal requests to three real members that have little memory, small disks and few file
// descriptors. They must stay within those, keep serving a well-behaved client, and recover without an operator.
//
//	go test -C test/resources -count=1 -v . -seed 2 -scale 10
package resources
