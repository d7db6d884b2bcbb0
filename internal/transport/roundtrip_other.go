//go:build !linux

package transport

import "github.com/prometheus/client_golang/prometheus"

// sampleRoundTrip needs Linux's TCP_INFO.
func (*socket) sampleRoundTrip(prometheus.Observer) {}
