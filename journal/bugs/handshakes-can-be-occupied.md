# Sixteen addresses could occupy a node's handshakes

**Found by** a model, in the manual, which stated it as a limit. They needed no certificate, and blocked all new connections to that node.

**Cause.** Sixteen shares of 1,024 unfinished handshakes filled the 16,384 connections, and a full server refused the newest.

**Fix.** All unfinished handshakes together have a quarter of the connections. At that limit, a new one replaces the oldest of the address that has the most. A refusal of the newest always favours whoever holds connections open; a shorter timeout would only raise the rate that the attack needs. With thousands of addresses, the victim is a random one of 4,096, so a valid handshake is lost only if about that many connections arrive during it.

**Test.** `transport.TestSilentAddressesExcludeNoValidClient`.

**Cost.** At the limit, an accept scans up to 4,096 addresses. A caller that shares its address with the attacker is still refused, and a descriptor limit below about 8,000 is reached first.
