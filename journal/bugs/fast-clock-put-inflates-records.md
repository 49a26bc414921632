# One put under a fast clock made records grow on every gateway

**Found by** a model tester, at 9494dd22.

**Symptom.** After one put with a clock 30 days fast, a put of another path through another gateway made the nodes write 8,864 kB instead of 181 kB.

**Cause.** A process kept its highest timestamp for good, from its own clock or from the fence of any path. All its later commands were born in the future, their decisions never aged, and their fences passed the time to other writers.

**Fix.** The logical clock forgets a time that is over 60 s ahead of the wall clock. A write still exceeds the fence of its own path.

**Test.** `coordinator.TestTimestampsForgetADistantFuture`.

**Cost.** A client whose clock is over 60 s slow repeats each write to a recently fenced path, instead of only the first. The path that received the future put still keeps up to 2,048 decisions until that time. Evicting them early would move its fence into the future at once, and make each of its writes store its items twice.
