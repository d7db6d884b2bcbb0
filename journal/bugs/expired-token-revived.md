# An expired token became valid again

Found by an independent model tester at cab6a331 (ST10).

**Symptom.** After one call through a proxy, or one with the metadata `revstore-caller`, a member accepted a token of any age.

**Cause.** A member must accept a token that only a proxy has seen in use. It then recorded that as a use. It also skipped the expiry
of the proxy's own token.

**Fix.** Nothing refreshes an expired entry, and the last token of a chain can expire. A stream of relayed renewals checks its own token too, and a member that
is catching up relays none with a token that it knows to be expired. One with an empty disk cannot know that.

**Test.** `TestNoCallRevivesExpiredToken` in internal/api.

**Cost.** A token that was used only on a proxy's copy for longer than its TTL stays expired on the members, so its client logs in again there.
