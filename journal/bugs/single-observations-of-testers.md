# Minor faults of imports and key rewrites were each seen once

**Found by** model testers, on the binary of 9494dd22.

|Symptom|Cause|Result|Test|
|-|-|-|-|
|`import --keep-versions` replaced an invalid `created_time` by the present|The parser dropped the error, and the register takes a time before 1970 for none|Such a record is invalid with that flag|`migrate.TestKeptVersionsRefuseWhatTheyCannotKeep`|
|It refused a version above 2^48|The bound keeps all later versions exact as JSON numbers, and a path that is imported at any bound passes it with one put|It is a documented limit. The error no longer says that the version is missing, and names the remedy|The same|
|After the loss of a ring, `keys writer rewrite` failed for paths that keep a version under it|Not established|It does not repeat: the latest version is rewritten, and the old one is counted as unreadable. A path whose highest version is under the lost ring fails, as it must|`integration.TestRewriteContinuesPastAVersionOfALostRing`, which passed unchanged|

The observations on [roles](raised-max-ttl-revives-tokens.md) and [patches](patch-memory-and-mount-settings.md) have their own entries.
