package target

import (
	"encoding/binary"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketInodeOffset is that of idiag_inode in struct inet_diag_msg.
const socketInodeOffset = 68

// nativeOrder is read at the start, because the first call of nl.NativeEndian must not be concurrent with a request.
var nativeOrder = nl.NativeEndian()

// socketQuery is struct inet_diag_req_v2 of sock_diag(7).
type socketQuery struct {
	Family, Protocol      uint8
	_                     [6]byte
	LocalPort, RemotePort uint16
	LocalIP, RemoteIP     [16]byte
	_                     uint32
	Cookie                [2]uint32
}

// findSocketInode looks up one TCP socket by its IPv4 addresses. netlink.SocketGet requests a dump instead, which also
// returns every socket of the machine that is bound but neither listens nor is connected.
func findSocketInode(local, remote netip.AddrPort) (uint32, error) {
	query := socketQuery{
		Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, LocalPort: local.Port(), RemotePort: remote.Port(),
		Cookie: [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE},
	}
	copy(query.LocalIP[:], local.Addr().Unmap().AsSlice())
	copy(query.RemoteIP[:], remote.Addr().Unmap().AsSlice())
	encoded, err := binary.Append(nil, binary.BigEndian, query)
	if err != nil {
		return 0, err
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(encoded)
	messages, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	return nativeOrder.Uint32(messages[0][socketInodeOffset:]), nil
}
