# Open: a wholly filtered page ends a directory of OpenBao

**Found by** a model, by reading. OpenBao filters a page by policy after it applies the limit. If the policy also has `pagination_limit`, a page of only hidden keys looks like the end of the directory. The import warns of the limit, omits the later keys, and exits with 0.

**Not fixed.** The response names no key after which to continue, and a refusal of every `pagination_limit` would also stop the imports without a filter.

**Test.** `migrate.TestWhollyFilteredPageEndsAVaultDirectory`, which is expected to fail.
