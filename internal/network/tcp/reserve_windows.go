package tcp

import "net"

// hasReservedDescriptor is false, because Windows has no low limit on handles.
func hasReservedDescriptor(*net.TCPConn) bool { return false }
