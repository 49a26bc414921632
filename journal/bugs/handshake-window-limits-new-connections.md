# The handshake window limited the new connections of an idle gateway

**Found** by a model that tested the change, before its release.

**Seen.** Behind a TCP proxy, 100 new connections a second from callers 150 ms away made 203 of 1,200 callers time out, and 19 of 48 health checks fail. So did 100 connections a second that sent one byte, or nothing for 3 s.

**Cause.** A handshake counted in the [window](../connection-storms.md) until its caller answered, for up to 200 ms, which left 20 a second for each processor. The kernel's round trip ends at the proxy, and the exception for silent connections needed 4 s.

**Fix.** A handshake counts for at most 40 ms, and 4 ms while the gateway has few requests. That replaces the exception.

**Test.** `gateway.TestUnansweredHandshakesLeaveAMinimumRate`. The three cases of the script then had no failure, in one run each.
