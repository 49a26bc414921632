# A restart with a fast clock hides a read from `access query`

Found by a model tester at 76892700. Needs a C compiler.

- **Class:** false success; security. **Promise:** A16, and the gap for stepped clocks in `docs/guide/access.md`.
- **Trigger:** two sites stop cleanly, and restart with clocks that are 90 s fast. A client reads from them. The clocks then step back, as by NTP after a boot.
- **Expected:** the reader is listed, or a gap is reported.
- **Actual:** exit code 0, no reader and no gap.
- **Cause,** by reading: `listCovered` (`accessquery/coverage.go`) covers `stopped`, from the end of the closed chain until the start of the next. That start is 90 s late, and counts although its segment has stepped.
- **Possible fix:** cover no `stopped` interval that borders on a segment with `HasOmission`.
- **Repeats:** 3 of 4 runs: 2 of 24 paths, 0 of 24, at least 14 of 100, and at least 35 of 100 with `SITES="0 1 2"`. Only reads that the fast sites serve alone are missed. `CONTROL=1` passed with 24 paths. 06ac0273 missed 2 of 24.
