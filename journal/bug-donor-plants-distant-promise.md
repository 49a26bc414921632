# A donor plants a promise that no ballot resolves

**Found.** A model reviewer found it by reading the code; see [the reviews](not-shipped/lying-nodes.md). In the simulation, the record is unsettled after 2 minutes.

**Cause.** A catch-up merged promises up to 50 years ahead, but a worker exceeds a floor on one node's word only up to 7 days ahead.

**Open.** Expected to fail: `sim.TestDonorCannotPlantAPromiseThatNoBallotResolves`.
