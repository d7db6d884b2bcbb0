package kinds

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// allocation is something that only one object of a resource may hold.
type allocation struct {
	kind, value string
	// network is the parsed value of a Pod CIDR, which also conflicts with those that overlap it.
	network netip.Prefix
}

const (
	kindClusterIP = "cluster IP"
	kindNodePort  = "node port"
	kindCSIVolume = "CSI volume"
	kindPodCIDR   = "Pod CIDR"
)

func (a allocation) String() string { return a.kind + " " + a.value }

func (a allocation) isPodCIDR() bool { return a.kind == kindPodCIDR }

// AllocationListers call add for each allocation of a version. They may pass empty and repeated values.
var AllocationListers = map[string]func(version *kube.Entry, add func(kind string, values ...string)){
	kube.PathServices: func(version *kube.Entry, add func(string, ...string)) {
		spec := kube.ConvertEntry[corev1.Service](version).Spec
		if spec.ClusterIP != corev1.ClusterIPNone {
			add(kindClusterIP, append([]string{spec.ClusterIP}, spec.ClusterIPs...)...)
		}
		for _, port := range append([]corev1.ServicePort{{NodePort: spec.HealthCheckNodePort}}, spec.Ports...) {
			if port.NodePort != 0 {
				add(kindNodePort, fmt.Sprint(port.NodePort))
			}
		}
	},
	kube.PathNodes: func(version *kube.Entry, add func(string, ...string)) {
		spec := kube.ConvertEntry[corev1.Node](version).Spec
		add(kindPodCIDR, append([]string{spec.PodCIDR}, spec.PodCIDRs...)...)
		add("provider ID", spec.ProviderID)
	},
	kube.PathVolumes: func(version *kube.Entry, add func(string, ...string)) {
		source := kube.ConvertEntry[corev1.PersistentVolume](version).Spec.CSI
		if source != nil {
			add(kindCSIVolume, source.Driver+"/"+source.VolumeHandle)
		}
	},
	kube.PathCRDs: func(version *kube.Entry, add func(string, ...string)) {
		spec := kube.ConvertEntry[kube.Definition](version).Spec
		if spec.Names.Kind != "" {
			add("kind", spec.Names.Kind+"."+spec.Group)
		}
	},
	"priorityclasses": func(version *kube.Entry, add func(string, ...string)) {
		if kube.ConvertEntry[schedulingv1.PriorityClass](version).GlobalDefault {
			add("setting", "globalDefault")
		}
	},
}

func listAllocations(path string, version *kube.Entry) (allocations []allocation) {
	AllocationListers[path](version, func(kind string, values ...string) {
		for _, value := range values {
			network, _ := netip.ParsePrefix(value)
			added := allocation{kind, value, network}
			if value != "" && !slices.Contains(allocations, added) {
				allocations = append(allocations, added)
			}
		}
	})
	return allocations
}

func subtractAllocations(minuend, subtrahend []allocation) []allocation {
	return slices.DeleteFunc(slices.Clone(minuend),
		func(held allocation) bool { return slices.Contains(subtrahend, held) })
}

type holder struct {
	ref            kube.Ref
	createRevision int64
}

// holderTable lists the objects of one resource that hold each allocation.
type holderTable map[allocation][]holder

func (e *Evaluation) getHolders(ctx context.Context, ref kube.Ref) holderTable {
	prefix := ref.GetResourcePrefix()
	table := e.holders[prefix]
	if table == nil {
		table = holderTable{}
		e.holders[prefix] = table
		if e.holderRevision == 0 && e.Err == nil {
			e.holderRevision = e.ReadRevision(ctx)
		}
		e.ScanLive(ctx, prefix, func(keyValue *mvccpb.KeyValue) {
			live := e.NewEntry(ctx, keyValue)
			allocations := listAllocations(ref.Path, live)
			if ref.Path == kube.PathNodes && !slices.ContainsFunc(allocations, allocation.isPodCIDR) {
				e.unassignedNodes = append(e.unassignedNodes, live)
			}
			for _, held := range allocations {
				table[held] = append(table[held],
					holder{kube.ParseKey(ref.Prefix, string(keyValue.Key)), keyValue.CreateRevision})
			}
		})
	}
	return table
}

// listHolders returns the objects that hold claimed, or a part of it.
func (t holderTable) listHolders(claimed allocation) (holders []holder) {
	if !claimed.network.IsValid() {
		return t[claimed]
	}
	for held, others := range t {
		if held.network.Overlaps(claimed.network) {
			holders = append(holders, others...)
		}
	}
	return holders
}

// ReserveAllocations refuses an object whose allocation was given to another one: Kubernetes would let both keep it.
// It is the last check of a step, because it also records what the step claims and releases.
func (e *Evaluation) ReserveAllocations(ctx context.Context, step *plan.Step) {
	path := step.Ref.Path
	if AllocationListers[path] == nil || !step.Action.IsWrite() {
		return
	}
	old, current := listAllocations(path, step.Source), listAllocations(path, step.Live)
	claimed, released := subtractAllocations(old, current), subtractAllocations(current, old)
	if path == kube.PathNodes && step.Source.GetObject() != nil {
		e.checkRestoredNodes(step, slices.ContainsFunc(claimed, allocation.isPodCIDR))
	}
	if len(claimed)+len(released) == 0 || !step.Action.IsWrite() {
		return
	}
	table := e.getHolders(ctx, step.Ref)
	for _, held := range claimed {
		for _, other := range table.listHolders(held) {
			// Volumes that existed together shared their handle on purpose.
			if other.ref != step.Ref && (held.kind != kindCSIVolume || other.createRevision > step.ReadRevision) {
				refuseAllocation(step, held, other.ref)
				return
			}
		}
	}
	isOwn := func(other holder) bool { return other.ref == step.Ref }
	if path == kube.PathServices {
		isShared := func(held allocation) bool { return len(table[held]) > 1 }
		e.reserveAddresses(ctx, step, claimed, slices.DeleteFunc(slices.Clone(released), isShared))
	} else if len(claimed) > 0 {
		step.AllocationRevision = e.holderRevision
	}
	if slices.ContainsFunc(claimed, allocation.isPodCIDR) {
		e.checkUnassignedNodes(step, table)
	}
	if !step.Action.IsWrite() {
		return
	}
	for _, held := range released {
		table[held] = slices.DeleteFunc(table[held], isOwn)
	}
	for _, held := range claimed {
		table[held] = append(table[held], holder{step.Ref, step.Source.CreateRevision})
	}
}

// checkRestoredNodes keeps a plan from recreating both a Node with a Pod CIDR and one without. The controller manager
// handles them concurrently, and can give that Pod CIDR to the latter.
func (e *Evaluation) checkRestoredNodes(step *plan.Step, claimsPodCIDR bool) {
	assigned, unassigned := e.assignedNodeStep, e.unassignedNodeStep
	if claimsPodCIDR {
		assigned = step
	} else if step.Action == kube.ActionCreate {
		unassigned = step
	}
	if assigned == nil || unassigned == nil {
		e.assignedNodeStep, e.unassignedNodeStep = assigned, unassigned
	} else if !e.request.AllowUnchecked {
		step.RefuseUnchecked(
			fmt.Sprintf(
				"%[1]s has no Pod CIDR, and may be assigned that of %[2]s; give --exclude %[1]s, and restore that afterwards",
				unassigned.Ref, assigned.Ref),
		)
	}
}

// checkUnassignedNodes guards the Nodes that the controller manager could give the step's Pod CIDR. It refuses the step
// if that allocator is in use, because its choice may already be made in memory.
func (e *Evaluation) checkUnassignedNodes(step *plan.Step, table holderTable) {
	for _, node := range e.unassignedNodes {
		key := string(node.Key)
		if key == step.Key || e.Written[key] != nil {
			continue
		}
		step.Guards[key] = node.ModRevision
		for held, holders := range table {
			if held.isPodCIDR() && !e.request.AllowUnchecked &&
				slices.ContainsFunc(holders, func(other holder) bool { return e.Written[other.ref.GetKey()] == nil }) {
				step.RefuseUnchecked(
					fmt.Sprintf(
						"%s has no Pod CIDR yet, and may be assigned the same one; repeat the command when it has one",
						e.IdentifyKey(key, node.Object)),
				)
				return
			}
		}
	}
}

func refuseAllocation(s *plan.Step, claimed allocation, other kube.Ref) {
	name := other.String()
	if other.Namespace != "" {
		name += " in namespace " + other.Namespace
	}
	s.SetAction(kube.ActionConflict, "%s now belongs to %s", claimed, name)
}
