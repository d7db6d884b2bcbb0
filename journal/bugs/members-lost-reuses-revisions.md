# `attest --members-lost` assigned revisions again

**Found by** an independent model tester.

**Cause.** The cluster continued the best surviving log.

**Fix.** The fence raises the upper half of the term, and apply jumps where that half rises. Raft stores and spreads terms, so no restart or other leader can skip the jump. The statement covers only the voters that were silent when it was made.

**Rejected.** A jump command from the attested member can be preceded by another leader's writes, and a restart forgets it. A fixed distance would put a restored cluster ahead of the clock, so that a later restore starts too low.

**Found by the extended simulation.** A grown member whose checkpoint listed one voter refused to repair a lost log (seed 549), and a wiped first member advised a restore while a voter with data ran (seed 969). An old copy also had no advice that was true for it.

**Tests.** internal/simulation/attestation_scenario_test.go, and a planted bug.
