// Package shapes times requests on extreme data shapes through the gRPC API of one real server. For each request it
// reports the duration, the longest write that ran beside it, and the peak of the server's anonymous memory.
//
//	go test ./test/shapes -bench . -benchtime 1x -timeout 30m -size 1000000
package shapes
