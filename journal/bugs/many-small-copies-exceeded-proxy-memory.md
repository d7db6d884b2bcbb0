# Copies of many small ranges took a proxy to twice its memory budget

**Found by** an independent model tester (area: proxy).

**How it showed.** 600 watched ranges were loaded while empty, and then written. A proxy with a budget of 128 MiB reached 248 to 273 MiB, and estimated its copies at over 700 MiB.

**Cause.** An empty copy is charged 64 KiB and grows to 1.5 MiB. `Cache.Maintain` retired one copy for each call, often 100 ms apart, which was slower than they grew.

**Fix.** Each call keeps the smallest copies that fit the memory and disk budgets together, and retires all others. The same load now peaks at 81 MiB.

Charging the full buffers at the load was rejected: most of Kubernetes' ranges stay nearly empty, and such a proxy could copy only 27.

**Cost.** None. The estimate can exceed its limit until the server confirms a retirement: 51 against 42 MiB in that run.

**Test.** `TestOneMaintenanceStepBringsManyCopiesWithinTheBudget` in `internal/mirror`.
