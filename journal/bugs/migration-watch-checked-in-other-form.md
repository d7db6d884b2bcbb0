# During a migration, etcd read another watch than the member had checked

Found by an independent model tester at cab6a331 (ST10).

**Symptom.** A request with `create_request` twice gave a restricted user the events of other keys, from etcd 3.5 and 3.6.

**Cause.** The member checked the merge of both fields, and forwarded the original bytes, of which these releases take the last field.

**Fix.** It forwards the encoding of the message that it has checked, without unknown fields, and refuses one that does not decode.
The same holds for RangeStream. Unary calls were already encoded again.

**Test.** `TestEtcdReceivesWatchRequestAsItWasChecked` in internal/api.

**Cost.** One more encoding of each request of these streams, during a migration.
