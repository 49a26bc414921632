# `status` reads a piped configuration twice

**Class** (model-labelled): availability of a tool, minor; a regression of 80eece4. No promise names pipes.

**Trigger.** `status --config <(command)`, `--config /dev/stdin` on a pipe, or a named pipe. A `tls.key_file` on a pipe fails likewise.

**Expected.** A report, as from 669c360 and 3dbf482. `map show` accepts the same input.

**Actual.** `configuration /dev/fd/63: format_version is 0, expected 1`. With a named pipe, the second open blocks, and the process ignores SIGTERM.

**Cause.** `internal/cli/status.go:35` calls `mapservice.OpenClient(file)` after `openCollector(file)`. Each loads the configuration and the credentials.

**Fix.** Use `mapservice.NewClient` with the collector's credentials and addresses, as `fetchMap` in `internal/cli/map.go` does.

**Repeats:** every run. The control passes a regular file.
