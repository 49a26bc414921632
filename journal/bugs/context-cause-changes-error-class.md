# A context's cause changed the class of an error, so an unsaved put was confirmed

**Found by** a model tester, in plain use of the Go library.

**Symptom.** Operations shared the context of an errgroup. After one path was absent, `Get` of existing secrets matched `ErrNotFound`. After one put was indeterminate, `SettleWrite` of the puts that had never started settled that other put, and returned nil: 18 of 23 confirmed puts did not exist.

**Cause.** Errors wrapped `context.Cause`, which an errgroup sets to the error of another operation.

**Fix.** `timing.GetCause` keeps only the text of a caller's cause, around the context's own error. A gateway's check of its caller marks its cause, which describes the operation itself.

**Cost.** `errors.Is` no longer finds a program's own cause in such an error. `context.Cause` still has it.

**Test.** `integration.TestCauseOfAContextClassifiesNoError`.
