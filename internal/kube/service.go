package kube

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
)

// address is a cluster IP or a node port.
type address struct {
	clusterIP string
	nodePort  int32
}

func (a address) String() string {
	if a.clusterIP != "" {
		return "cluster IP " + a.clusterIP
	}
	return fmt.Sprintf("node port %d", a.nodePort)
}

func listAddresses(version *entry) []address {
	spec := convertEntry[corev1.Service](version).Spec
	var addresses []address
	add := func(added address) {
		if added != (address{}) && added.clusterIP != corev1.ClusterIPNone && !slices.Contains(addresses, added) {
			addresses = append(addresses, added)
		}
	}
	for _, clusterIP := range append([]string{spec.ClusterIP}, spec.ClusterIPs...) {
		add(address{clusterIP: clusterIP})
	}
	for _, port := range spec.Ports {
		add(address{nodePort: port.NodePort})
	}
	add(address{nodePort: spec.HealthCheckNodePort})
	return addresses
}

// addressTable records which Service uses each address.
type addressTable struct {
	users map[address]Ref
	// nodePortsRevision is the modification revision that the node port allocation table had before users was read.
	nodePortsRevision int64
}

func getNodePortsKey(prefix string) string {
	return Ref{Prefix: prefix, Path: pathRanges, Name: "servicenodeports"}.GetKey()
}

func (e *evaluation) getAddressTable(ctx context.Context, prefix string) *addressTable {
	table := e.addresses[prefix]
	if table != nil {
		return table
	}
	table = &addressTable{users: map[address]Ref{}, nodePortsRevision: e.getLive(ctx, getNodePortsKey(prefix)).getModRevision()}
	e.addresses[prefix] = table
	if e.err == nil {
		e.err = e.store.scanPrefix(ctx, Ref{Prefix: prefix, Path: pathServices}.GetKey(), func(keyValue *mvccpb.KeyValue) {
			for _, used := range listAddresses(newEntry(keyValue)) {
				table.users[used] = parseKey(prefix, string(keyValue.Key))
			}
		})
	}
	return table
}

// checkAddresses refuses a Service whose address was given to another one: the API server would let both keep it. The
// guards cover allocations that are made between this check and the write.
func (e *evaluation) checkAddresses(ctx context.Context, step *Step) {
	prefix, held := step.Ref.Prefix, listAddresses(step.live)
	claimed := slices.DeleteFunc(listAddresses(step.source), func(old address) bool { return slices.Contains(held, old) })
	for _, old := range claimed {
		table := e.getAddressTable(ctx, prefix)
		user, isUsed := table.users[old]
		if old.clusterIP == "" {
			step.guards[getNodePortsKey(prefix)] = table.nodePortsRevision
			step.addDetail("%s is reserved again only by the API server's next repair pass, within 3 minutes", old)
		} else {
			allocationKey := Ref{Prefix: prefix, Path: pathIPAddresses, Name: old.clusterIP}.GetKey()
			allocation := e.getLive(ctx, allocationKey)
			step.guards[allocationKey] = allocation.getModRevision()
			if parent := convertEntry[networkingv1.IPAddress](allocation).Spec.ParentRef; parent != nil && !isUsed {
				user, isUsed = Ref{Prefix: prefix, Path: pathServices, Namespace: parent.Namespace, Name: parent.Name}, true
			}
		}
		if isUsed && user != step.Ref {
			step.setAction(ActionConflict, "%s now belongs to %s in namespace %s", old, user, user.Namespace)
			return
		}
	}
	for _, old := range claimed {
		e.addresses[prefix].users[old] = step.Ref
	}
}
