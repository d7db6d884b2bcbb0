# A short run with another key made an archive unrestorable

After a change of `--encrypt-to`, points continued with the new key while the new base was uploaded. A model tester stopped
that archiver before the base was complete, and returned to the first key. That key matched the base, so no new one began,
and every later point needed both keys until the daily base. `archive verify` without a key reported nothing.

**Fix.** A point with other keys than the last base waits for a base of its own. The newest point ages during that upload.

**Rejected.** Recording the keys of each point, to force a base after the return: the points during each upload would
still need two keys.

Test: `TestNewRecipientGetsNewBase`.
