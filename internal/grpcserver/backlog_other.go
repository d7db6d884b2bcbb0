//go:build !linux

package grpcserver

func getUnreadBytes(int) int { return 0 }
