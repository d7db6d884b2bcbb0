# revbench overweighted the deliveries of shares with hot keys

**Symptom.** In a storm from 300 machines, the five streams on everything had 92% of the delivery histogram, although they receive half of the events.

**Cause.** A share times only its own writes, and weighted each by the number of shares. That assumes equal shares, but the first ones own the hottest keys,
and the manual gives them those streams. Share 0 sends 8% of the writes, so its stream counted 24 times.

**Fix.** A sample counts for itself and for the puts of other shares that its stream has received since the previous sample.
Runs of one share are unchanged. [Earlier figures](../where-the-time-goes-across-machines.md#rising-rates) across machines have the bias.

**Test.** `TestShareWithHottestKeysCountsEachDeliveryOnce`.
