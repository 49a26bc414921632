# `import --state` no longer creates the state's directory

**Class:** refusal; a regression of a07e722 that loses no data. **Promise:** O5.

**Trigger:** `import FILE --state states/import.state`, where `states` does not exist.

**Expected:** the import creates the directory and succeeds, as before a07e722.

**Actual (587e4e5):** exit code 1, `open states/import.state.running: no such file or directory`, in every run. The control creates the directory first.

**Cause:** `atomicfile.Write` created the directory, but `acquireStateLock` (`internal/migrate/state_lock.go:18`) now opens its file before that.

**Smallest fix:** `os.MkdirAll(filepath.Dir(stateFile), 0o700)` in `acquireStateLock`. `fix.patch` has that and a regression test; `test.patch` is the expected-to-fail alternative.
