# A paced round reads the nodes ahead of the gateways

Written by a model developer, after the full-size run of 3ca41fa0. It measures, and has no verdict: a collector behind a link of 20 Mbit/s drains 100 s of log. The bug shows as a peak state of several times the final 6 MB.
