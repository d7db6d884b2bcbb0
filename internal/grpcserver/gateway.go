package grpcserver

import (
	"runtime"
	"strconv"
	"sync"
	"weak"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// gatewayClients maps a result of NameGatewayClient to a weak.Pointer[admission.Client].
var gatewayClients sync.Map

// NameGatewayClient returns the value of GatewayClientKey with which a call has identity, and so its turns in the queues.
func NameGatewayClient(identity *admission.Client) string {
	name := strconv.FormatUint(identity.ID, 10)
	if _, isKnown := gatewayClients.LoadOrStore(name, weak.Make(identity)); !isKnown {
		runtime.AddCleanup(identity, func(name string) { gatewayClients.Delete(name) }, name)
	}
	return name
}

// findGatewayClient returns nil if the identity with name is no longer in use.
func findGatewayClient(name string) *admission.Client {
	found, _ := gatewayClients.Load(name)
	pointer, _ := found.(weak.Pointer[admission.Client])
	return pointer.Value()
}

// getMaxStreamCount exempts the gateway's connection, which carries the calls of all HTTP connections.
func (c *connection) getMaxStreamCount() int {
	if c.socket.IsFromGateway {
		return maxCallCount
	}
	return c.server.config.MaxCallCount
}
