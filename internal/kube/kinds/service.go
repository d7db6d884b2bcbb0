package kinds

import (
	"cmp"
	"context"
	"math/big"
	"net/netip"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	kubenet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/apimachinery/pkg/util/uuid"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxIPv6BitmapSize is the number of addresses after which the API server truncates the bitmap of an IPv6 range.
const maxIPv6BitmapSize = 1<<16 - 1

// addressAllocator is the stored state of the API server's allocators. Node ports are in a bitmap. Cluster IPs are in
// bitmaps up to Kubernetes 1.32, and in IPAddress objects once ServiceCIDRs exist. 1.33 writes both, and later versions
// leave the bitmaps of an upgraded cluster stale.
type addressAllocator struct {
	bitmaps []*bitmap
	// ipAddressKind is empty without ServiceCIDRs. ranges holds the CIDRs of those that are not terminating.
	ipAddressKind schema.GroupVersionKind
	ranges        []netip.Prefix
	// undecodableKeys names, for a kind of allocation, a key of that state that cannot be read.
	undecodableKeys map[string]string
}

// bitmap has one bit for each address of its range.
type bitmap struct {
	stored     *kube.Entry
	table      corev1.RangeAllocation
	bits       big.Int
	isModified bool
}

// findOffset returns the index of the bit for address, or a negative number if the range does not contain it.
func (b *bitmap) findOffset(address allocation) int {
	if address.kind == kindNodePort {
		port, _ := strconv.Atoi(address.value)
		ports, err := kubenet.ParsePortRange(b.table.Range)
		if err != nil || !ports.Contains(port) {
			return -1
		}
		return port - ports.Base
	}
	ip, _ := netip.ParseAddr(address.value)
	network, _ := netip.ParsePrefix(b.table.Range)
	var offset, base big.Int
	offset.Sub(offset.SetBytes(ip.AsSlice()), base.SetBytes(network.Masked().Addr().AsSlice()))
	if !network.Contains(ip) || ip.Is6() && offset.Cmp(big.NewInt(maxIPv6BitmapSize)) > 0 {
		return -1
	}
	return int(offset.Int64()) - 1 // The network address has no bit.
}

func (a *addressAllocator) findBit(address allocation) (*bitmap, int) {
	for _, table := range a.bitmaps {
		offset := table.findOffset(address)
		if offset >= 0 {
			return table, offset
		}
	}
	return nil, 0
}

func (a *addressAllocator) usesObject(address allocation) bool {
	return address.kind == kindClusterIP && !a.ipAddressKind.Empty()
}

func listServiceRanges(serviceCIDR *kube.Entry) (ranges []netip.Prefix) {
	for _, text := range kube.ConvertEntry[networkingv1.ServiceCIDR](serviceCIDR).Spec.CIDRs {
		network, _ := netip.ParsePrefix(text)
		ranges = append(ranges, network)
	}
	return ranges
}

func (a *addressAllocator) addServiceCIDR(version *kube.Entry) {
	if version.Object == nil {
		a.undecodableKeys[kindClusterIP] = string(version.Key)
		return
	}
	// Both kinds have the same API versions, and those of IPAddress have the same encoding.
	a.ipAddressKind = version.Object.Kind.GroupVersion().WithKind("IPAddress")
	if !version.IsTerminating() {
		a.ranges = append(a.ranges, listServiceRanges(version)...)
	}
}

// bitmapNames lists the bitmaps of each kind of allocation. The first exists if the API server uses any.
var bitmapNames = map[string][]string{
	kindClusterIP: {"serviceips", "secondaryserviceips"},
	kindNodePort:  {"servicenodeports"},
}

func (e *Evaluation) getBitmap(ctx context.Context, prefix, name string) *kube.Entry {
	return e.GetLive(ctx, kube.Ref{Prefix: prefix, Path: kube.PathRanges, Name: name}.GetKey())
}

func (e *Evaluation) getAllocator(ctx context.Context, prefix string) *addressAllocator {
	allocator := e.allocators[prefix]
	if allocator != nil {
		return allocator
	}
	allocator = &addressAllocator{undecodableKeys: map[string]string{}}
	e.allocators[prefix] = allocator
	for kind, names := range bitmapNames {
		for _, name := range names {
			table := &bitmap{stored: e.getBitmap(ctx, prefix, name)}
			if table.stored == nil {
				continue
			}
			err := runtime.DecodeInto(scheme.Codecs.UniversalDeserializer(), table.stored.Value, &table.table)
			if err != nil {
				allocator.undecodableKeys[kind] = string(table.stored.Key)
				continue
			}
			table.bits.SetBytes(table.table.Data)
			allocator.bitmaps = append(allocator.bitmaps, table)
		}
	}
	e.ScanLive(ctx, kube.Ref{Prefix: prefix, Path: kube.PathServiceCIDRs}.GetKey(), func(keyValue *mvccpb.KeyValue) {
		allocator.addServiceCIDR(e.NewEntry(ctx, keyValue))
	})
	for _, step := range e.Written {
		if step.Ref.Path == kube.PathServiceCIDRs && step.Ref.Prefix == prefix {
			allocator.addServiceCIDR(step.Source)
		}
	}
	return allocator
}

// reserveAddresses allocates and releases a Service's addresses as the API server would, in the Service's own write.
// The API server's repair pass would leave them free for another Service for up to 3 minutes.
func (e *Evaluation) reserveAddresses(ctx context.Context, step *plan.Step, claimed, released []allocation) {
	allocator := e.getAllocator(ctx, step.Ref.Prefix)
	for _, address := range claimed {
		e.checkAddress(ctx, step, allocator, address)
		if !step.Action.IsWrite() {
			return
		}
		if allocator.undecodableKeys[address.kind] == "" {
			step.AddDetail("reserves %s", address)
		}
	}
	for bit, addresses := range [][]allocation{released, claimed} {
		for _, address := range addresses {
			table, offset := allocator.findBit(address)
			if table != nil {
				step.Guards[string(table.stored.Key)], table.isModified = table.stored.ModRevision, true
				table.bits.SetBit(&table.bits, offset, uint(bit))
			}
			if allocator.usesObject(address) {
				e.writeIPAddress(ctx, step, allocator.ipAddressKind, address.value, bit == 1)
			}
		}
	}
}

// checkAddress refuses an address that the allocator would refuse. No decodable Service has it.
func (e *Evaluation) checkAddress(
	ctx context.Context,
	step *plan.Step,
	allocator *addressAllocator,
	address allocation,
) {
	table, offset := allocator.findBit(address)
	switch {
	case allocator.undecodableKeys[address.kind] != "" && !e.request.AllowUnchecked:
		step.RefuseUnchecked(
			address.String() + " cannot be reserved, because " + allocator.undecodableKeys[address.kind] + " cannot be decoded")
	case allocator.usesObject(address):
		ip, _ := netip.ParseAddr(address.value)
		_, parent := e.findIPAddressParent(ctx, step, address.value)
		if parent != (kube.Ref{}) && parent != step.Ref {
			refuseAllocation(step, address, parent)
		} else if !slices.ContainsFunc(allocator.ranges, func(network netip.Prefix) bool { return network.Contains(ip) }) {
			step.SetAction(kube.ActionConflict, "%s is outside every ServiceCIDR; restore its ServiceCIDR first",
				address)
		}
	case table != nil && table.bits.Bit(offset) == 1:
		step.SetAction(kube.ActionConflict,
			"%s is reserved for a Service that is being created; the API server releases an unused one within 10 minutes",
			address)
	case table == nil && e.getBitmap(ctx, step.Ref.Prefix, bitmapNames[address.kind][0]) != nil && allocator.undecodableKeys[address.kind] == "":
		step.SetAction(kube.ActionConflict, "%s is outside the API server's range", address)
	}
}

// findIPAddressParent guards the key of an IPAddress, and returns what holds it after the earlier steps, or the zero
// Ref.
func (e *Evaluation) findIPAddressParent(
	ctx context.Context,
	step *plan.Step,
	ip string,
) (key string, parent kube.Ref) {
	ref := kube.Ref{Prefix: step.Ref.Prefix, Path: kube.PathIPAddresses, Name: ip}
	key = ref.GetKey()
	live := e.GetLive(ctx, key)
	step.Guards[key] = live.GetModRevision()
	value, isWritten := e.Reservations[key]
	reference := kube.ConvertEntry[networkingv1.IPAddress](live).Spec.ParentRef
	switch {
	case live == nil || isWritten && value == nil:
		return key, kube.Ref{}
	case reference == nil || reference.Group != "" || reference.Resource != "services":
		return key, ref
	}
	return key, kube.Ref{
		Prefix:    ref.Prefix,
		Path:      kube.PathServices,
		Namespace: reference.Namespace,
		Name:      reference.Name,
	}
}

func (e *Evaluation) writeIPAddress(
	ctx context.Context,
	step *plan.Step,
	kind schema.GroupVersionKind,
	ip string,
	isClaimed bool,
) {
	key, parent := e.findIPAddressParent(ctx, step, ip)
	if isClaimed == (parent == step.Ref) {
		return
	}
	e.Reservations[key] = nil
	if !isClaimed {
		return
	}
	family := corev1.IPv4Protocol
	if netip.MustParseAddr(ip).Is6() { // checkAddress has found it in a ServiceCIDR.
		family = corev1.IPv6Protocol
	}
	e.encodeReservation(key, kind, &networkingv1.IPAddress{
		ObjectMeta: metav1.ObjectMeta{
			Name:              ip,
			UID:               uuid.NewUUID(),
			CreationTimestamp: metav1.NewTime(e.now),
			Labels: map[string]string{
				networkingv1.LabelIPAddressFamily: string(family),
				networkingv1.LabelManagedBy:       "ipallocator.k8s.io",
			},
		},
		Spec: networkingv1.IPAddressSpec{
			ParentRef: &networkingv1.ParentReference{
				Resource:  "services",
				Namespace: step.Ref.Namespace,
				Name:      step.Ref.Name,
			},
		},
	})
}

// EncodeBitmaps completes the reservations after the last step.
func (e *Evaluation) EncodeBitmaps() {
	for _, allocator := range e.allocators {
		for _, table := range allocator.bitmaps {
			if table.isModified {
				table.table.Data = table.bits.Bytes()
				e.encodeReservation(string(table.stored.Key), corev1.SchemeGroupVersion.WithKind("RangeAllocation"),
					&table.table)
			}
		}
	}
}

func (e *Evaluation) encodeReservation(key string, kind schema.GroupVersionKind, object runtime.Object) {
	object.GetObjectKind().SetGroupVersionKind(kind)
	value, err := runtime.Encode(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), object)
	e.Reservations[key], e.Err = value, cmp.Or(e.Err, err)
}
