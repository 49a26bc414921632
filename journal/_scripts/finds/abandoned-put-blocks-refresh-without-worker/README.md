# Without a worker, a refused put blocks `refresh` and `keys writer remove`

**Class:** does not heal (a refusal; no data is lost). **Promises:** R18, A18.

**Trigger:** no gateway runs. A put is refused while two sites are paused. They resume, and `status` is healthy.

**Expected:** `refresh` with the documented `write:*` certificate exits with 0.

**Actual:** every pass waits 45 s, and exits with 1: "undecided write". `keys writer remove` with `read+write:*` exits with 4 (seen once, outside this script).

**Cause (by reading):** 725d571 and f070dea start a worker with the command's certificate (`internal/refresh/run.go:140`, `undecided.go:45`). `MayDecide` (`internal/signing/rights.go`) also needs the delete right, so it fences nothing. With all rights, `remove` succeeds in 10 s, and `refresh` then passes.

**Result:** `run.sh` exits with 1 on e9d7b60, and with 0 after the fix.
