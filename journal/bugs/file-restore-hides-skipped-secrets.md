# The restore of a single file did not name what its export had skipped

**Found by** the model that rewrote the restore, by reading. A file from `export --skip-unreadable` looked complete to `import` and `import --check`, which exited with 0.

**Cause.** Only directories recorded omissions.

**Fix.** The file has a line for each skipped path, and one for unlisted key ranges. The import restores the rest, names each, and exits with 4. `--check` does too, and still prints the number of valid records. Files of format 3 have no such lines.

**Tests.** `migrate.TestSingleFileNamesWhatItsExportHasSkipped`, `migrate.TestExportSavesWhatAnUnlistableClusterCanRead`.
