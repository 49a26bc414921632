# Huge pages

## Problem

In the rack-loss benchmark every handler runs cold. A cached read took 58 µs in a node, and 7 in a loop. Between two
messages of a node, three other nodes and a gateway have used its core. Its code and data are on hundreds of pages, and
in a virtual machine each TLB miss walks two page tables.

## Method

Even and odd members of one cluster run different binaries at once, so noise hits both: 40 nodes and 4 gateways on
5 vCPUs of a busy guest (AMD EPYC), at 250 operations/s. Figures are the CPU time of the odd nodes over that of
the even ones. Equal binaries gave 1.01.

## Options

|Option|Nodes|Kept|
|-|-|-|
|`MADV_COLLAPSE` of the program's code and constants|0.96|Yes|
|That, and of the heap|0.90|Yes|
|The shipped code, in its first minute|0.99, 0.98, 0.98||
|The shipped code, after the heap's first cycle|**0.91, 0.89**||
|`transparent_hugepage=always`, 120 nodes on an idle machine|All CPU time 0.96 and 1.00; page faults 0.1 to 0.2|No: it needs a system setting|
|`MADV_HUGEPAGE`|Not measured|No: a request's page fault could wait for compaction, and the runtime's `mmap` clears the flag as the heap grows|
|A private copy of the code in huge pages|Not measured|No: the processes of a machine would not share its cache lines|

Only pages that are 80% resident are collapsed, so the ballast stays unallocated. A node's anonymous memory was 59
against 57 MB. Its resident set also counts 12 MB more of the executable, which all processes share.

At first every command collapsed its pages. On the busy guest that cost about 20 ms for each page, half of it in
interrupts to preempted vCPUs, and was 40% of the CPU time of a 12 s load generator. Only servers do it now.

**Wrong guess:** two [earlier](local-scheduling.md) [attempts](not-shipped/message-cost.md) found no gain. They left the
code on small pages, and their clusters were saturated, where batches keep the TLB warm.

A binary that is linked with cgo has its first 2 MB of code, the runtime, on small pages, because that mapping does not
start at a multiple of 2 MB. The measured binaries were such.
