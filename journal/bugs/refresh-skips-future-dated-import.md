# `refresh --max-age 0` skipped secrets that were imported with a future time

**Found by** a model tester, at 9494dd22.

**Symptom.** The command exited with 0, and 20 of 20 such secrets kept their shares.

**Cause, fix and test** are those of [the false retired holders](keep-versions-import-reports-eight-retired-holders.md): the imported time dated the split.
