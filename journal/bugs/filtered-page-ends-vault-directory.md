# A wholly filtered page ended a directory of OpenBao

**Found by** a model, by reading. OpenBao filters a page by policy after it applies the limit. If the policy also has `pagination_limit`, a page of only hidden keys looks like the end of the directory. The import warned of the limit, omitted the later keys, and exited with 0.

**Cause.** The response names no key after which to continue. Guessing keys finds some of the later ones, but no finite number of guesses proves the end, and no response shows whether a filter applies.

**Fix.** The import stops at the first directory whose policy refuses its page size, unless the operator passes `--drop-metadata unlisted_keys`. A token without that limit lists everything.

**Cost.** A policy with a limit and no filter needs the flag too.

**Limit.** A `pagination_limit` of 10,000 or more refuses no request. It matters only beside that many consecutive hidden keys.

**Test.** `migrate.TestPageLimitThatCanHideKeysNeedsConsent`, against a mock of OpenBao.
