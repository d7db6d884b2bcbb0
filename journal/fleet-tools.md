# Releases, `revctl doctor` and `revctl kubeadm`

**Problem.** No program said which build it was, and the migration of a stacked kubeadm cluster took 25 steps, half of them
undocumented.

## The version

Go stamps the tag or a pseudo-version into every build from a checkout, and `go install` does too. Linker flags would have
covered only the release script, so there are none. `Status` carries the version in a gRPC header, because its message is etcd's.
`grpc.SetHeader` did nothing: our server gives unary handlers no transport stream, and the error was ignored. A test found that.

The packaging tools are in their own module. nfpm 2.49 needs Go 1.27, so it is 2.48. `crane` can append a layer without a
registry but cannot set an entry point, so a short program on go-containerregistry writes the image.

## `doctor`

A new RPC would have needed an access class, a route through proxies and a fallback for the previous release. `/metrics` is on
every client URL already, and lacked only five series, which dashboards can use too. The checks are pure functions of two
scrapes. A clock is reported only if half of both scrapes' durations cannot explain its distance from the median.

## `kubeadm`

The command prints steps and runs none: it has no access to the nodes, and an operator should read them. The test runs exactly
the printed code, with the real kubeadm, etcd and kube-apiserver, in network, mount and process namespaces.

Three ways to return from the temporary ports were compared on paper:

| Order | Restarts for each node | Cost |
|---|---|---|
| Members listen on both ports for a while | API server 2, member 2 | A third manifest |
| API servers list both ports for a while | API server 3, member 1 | Dead endpoints in their lists |
| **Half of the members move, then the API servers, then the rest** | API server 2, member 1 | Meanwhile an API server lists as few as one running member of three |

The first run hung for 100 s in `kubectl replace --force` of a mirror Pod, a fault of the stand-in kubelet. `doctor` then found a
mirror Pod that still had etcd's image, so the last step waits for those. On a busy machine, init and two joins with an upgrade took
33 s, and three nodes through migration, upgrade and restore 124 s.
