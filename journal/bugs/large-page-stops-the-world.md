# A large page stops a member for hundreds of milliseconds

**Found by** [the large control plane across machines](../large-cluster-at-the-limit.md). Each list of all Pods, in pages of 90 MB, started 30 to 57 s of refusals and changes of leader. Four members' longest
collection pauses were 229 to 431 ms, against at most 48 ms in runs without a list.

**Wrong guess.** Expiry began in the same second as the first list, and we suspected `munmap`. One member with expiry and no list had no pause above 29 ms in 70 s, and no thread that slept uninterruptibly.

**Cause,** from the profile and the code. The member tried gzip on the page, into a `bytes.Buffer` that doubled up to 128 MB. Go cannot preempt a copy, and the first write to a virtual machine's unused memory takes
[5 ms for each 2 MB](../where-the-time-goes.md#why-the-last-were-last). A collection starts three times a second, and stops all other goroutines until that copy ends.

**Fix.** The output is cut into parts of 256 KiB, and compression ends at the first part after which it saves too little. Ciphertext of kube-apiserver is not tried at all.

**Test.** `TestLargeMessageIsCompressedInBoundedParts`.
