# Below cluster version 5, an etcd with a role made members diverge or the cutover loop

Found by an independent model tester, three times (OP5).

## Symptom

Upgraded members rejected a step with users, and those of c534272 applied it. With only the latter, `cutover` saved 3,734 snapshots in 20 s. An import with a
role had version 5 despite `--hold-cluster-version`, without a message.

## Cause

Only apply checked the version, and c534272 ignores the field.

## Fix

revctl reads the cluster version before it saves a snapshot, and takes a server without that service for version 4. `ApplyStep` refuses before the proposal.
Below version 5, apply ignores the field as c534272 does.

No rule of apply can equal both releases here, because cab6a331 rejects that step at version 4. Only the revctl of cab6a331 still sends it, through a member of
an earlier release, so the changelog asks for the current revctl.

The import says that its users need version 5. A refusal of the hold was the first plan, but version 5 is released now: holding it is the way back to cab6a331,
as for a backup of that version, and without the flag the cluster would go on to version 6.

## Audit of the gates

| Feature of version 5 | Below it |
|---|---|
| `AccessControl` | The handler refuses a change of users, whose kind c534272 never proposes. The migration's field was the only case with two results |
| `CommandHeader`, `StrictFields` | The proposer adds no header, and removes unknown fields |
| `CutoverRevocation`, `ExportSuspendsLeases`, `JumpAfterLoss` | Apply keeps the earlier rule |
| The others | They change no result of an entry |

## Test

In test/upgrade: `TestBuildsApplyGatedRequestsAlikeWhileVersionIsHeld`, with each release and each build as the proposer, and `TestMigrationWithRoleIsRefusedBelowVersionOfUsers`.
