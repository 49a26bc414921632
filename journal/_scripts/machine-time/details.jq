# Adds to the report of scripts/rack-loss-benchmark: the reads' p90, floor and start delay, or the first seconds of a surge.
def served: (map(.reads.succeeded) | add) / (map(.reads.requests) | add) * 10000 | floor / 100;
def rounded: map(. * 10 | round / 10) | join("/");
if $run | startswith("after") then empty
elif $run | startswith("surge") then
	"  first-3s \(.timeline[:3] | served)% later \(.timeline[3:] | served)%" +
	" seconds \([.timeline[:5][] | [.] | served | floor] | join(","))" +
	" delay \([.timeline[:4][].reads.start_delay_ms.p99 | round] | join(","))" +
	" last-10s \([.timeline[-10:][].reads.latency_ms.p99] | max | round)"
else
	(.fault.during_repair // .total) as $window | $window.reads |
	"  p90 \([.latency_ms.p90] | rounded) floor \(.floor_ms | [.p50, .p90, .p99] | rounded) delay \(.start_delay_ms | [.p50, .p99] | rounded)" +
	" write-floor \($window.writes.floor_ms | [.p50, .p99] | map(round) | join("/"))"
end
