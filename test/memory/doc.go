// Package memory sends random legal requests to one real server with the smallest memory budget, and checks that the
// server stays within it.
//
//	go test ./test/memory -count=1 -v -clients 3000 -seed 2
package memory
