# `migrate follow` read its authorities once

**Found by** a search for the mistake of [the archiver](archiver-did-not-reconnect.md).

**How it showed.** After the authority of either cluster was replaced, every new connection of `follow` failed its handshake until a restart of the command.

**Cause.** Its sessions dial by themselves, with the configuration from the command's start.

**Fix.** They read the files for each handshake, as revctl's other connections do. The check of etcd's metrics still uses the first configuration: only `cutover` runs it, just after its start.

**Test.** `TestSessionFollowsReplacedAuthority`.
