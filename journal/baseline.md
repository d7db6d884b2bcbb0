# The baseline

Commit `18e74074a82ecb6b1095aad3e629ce2e16d35614`, called the baseline, is the reference for all later measurements. It is the first complete store: five nodes on storage engine A (Pebble), which pass Kubernetes' storage conformance functions, the differential test against etcd and the control plane test, and carry the storm at full size with every answer verified.

It is not a naive first draft. It already has the leader-side batching, the shared watch encoding and the delta-encoded Pebble values that other entries describe, so gains over it understate what those are worth. [The first release's figures](first-release-one-host.md) include it.
