# A list of small keys through the gateway exceeded the memory budget

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** One `keys_only` list of 900,000 keys through a proxy's gateway took its memory from 18 to 318 MiB, with a budget of 256 MiB. Through gRPC it took 28 MiB.

**Cause.** A forwarded response was charged three times its encoded size. A small key takes about 20 bytes encoded, and over 300 once it is decoded and written as JSON. A member's own read had the same mistake at its end: it reserved 96 bytes more for each key, and returned them before the gateway had decoded the response.

**Fix.** For a call of the gateway, each element of a repeated field in a forwarded response counts 96 bytes more, also in the result of a proxy's write. A read that then exceeds its reservation is repeated with the right size, or refused. A member's own read keeps its whole reservation until the JSON is written.

The list of 900,000 keys is now refused with status 429, at a peak of 45 MiB. A list of 180,000, near the limit, peaks at 107 MiB.

**Cost.** The gateway refuses forwarded lists at about the size at which a member does. Counting copies the response once.

**Tests.** `TestGatewayChargesEachSmallKey` and `TestGatewayRefusesForwardedListOfTooManySmallKeys` in `internal/api`. Neither covers a write that a proxy sends as a delta.
