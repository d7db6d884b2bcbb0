# Health checks passed on a proxy under NOSPACE and on a member without data

**Found by** an independent model tester (area: leads).

**How it showed.** A proxy's `/health` returned 200 while puts failed with `database space exceeded`. `etcdctl endpoint health` passed on a member that was still fetching its first snapshot.

**Cause.** The proxy read the alarms of its own store, which has none. etcdctl sends a Range and lists the alarms, and the member forwarded both.

**Fix.** A proxy asks its upstream server for the alarms. A member that is catching up refuses to list alarms, unless its disk is full, when an operator needs them. clientv3 repeats the call on another endpoint.

**Cost.** One upstream call for each `/health` of a proxy. `etcdctl alarm list` fails if its only endpoint is catching up.

**Tests.** `TestProxyHealthReportsAlarmsOfItsCluster` and `TestMemberThatIsCatchingUpListsNoAlarms` in `internal/api`.
