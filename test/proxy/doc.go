// Package proxy tests proxies as real processes: connections, writes, reads and watches.
package proxy
