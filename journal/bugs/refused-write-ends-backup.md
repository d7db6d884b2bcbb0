# One refused write ended another client's backup through a proxy

**Found by** an independent model tester (leads).

**How it showed.** The disk of a proxy's member filled during a backup. Another client's put was refused there and succeeded on the next member. Two seconds later the backup failed with "the connection to the upstream server has ended".

**Cause.** A refusal ends the proxy's session. Its connection was then closed after 2 s, like that of a failed server, with all other calls on it.

**Fix.** After a refusal the connection stays until its last call ends. Silence of the server still closes it.

**Cost.** A forwarded stream stays on the member that refused until one side ends it.

**Test.** `TestForwardedBackupOutlastsRefusedWrite` in internal/api.

**Rejected.** Waiting for the calls after every end of a session: those of a member without a leader would then wait for their own timeouts.
