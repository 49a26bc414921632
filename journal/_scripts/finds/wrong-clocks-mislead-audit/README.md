# Wrong clocks give the audit a false verdict

Written by a model developer, after two campaigns at 32ddcf31.

- **Class:** false status.
- **Trigger:** 15 nodes are 90 s slow and 15 are 2 days fast, during four site outages and two replacements. Needs a C compiler.
- **Expected:** the audit proves the run once the clocks are right.
- **Control:** `CONTROL=1` shifts no clock.
