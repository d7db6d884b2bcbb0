version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
    # test/layering checks that imports point downward. These rules deny some downward ones too; tests are exempt.
    depguard:
      rules:
        product:
          files: ["!$test", "!**/test/**"]
          deny:
            - {pkg: go.etcd.io/etcd/server, desc: no package of etcd's server is linked into the product}
        transformers:
          files: ["!$test", "!**/test/**", "!**/internal/kube/scan/*.go", "!**/rewind/{cmd,internal}/**"]
          deny:
            - {pkg: k8s.io/apiserver, desc: only revctl holds encryption keys through package scan}
        server:
          files: ["!$test", "!**/test/**", "!**/cmd/{revbench,revctl}/**", "!**/internal/{bench,kube,revctl}/**", "!**/rewind/{cmd,internal}/**"]
          deny:
            - {pkg: k8s.io, desc: Kubernetes libraries are linked only into revctl}
            - {pkg: github.com/voskar-cloud/revstore/internal/kube, desc: kube is linked only into revctl}
            - {pkg: github.com/voskar-cloud/revstore/internal/revctl, desc: the server does not import its tools}
            - {pkg: github.com/voskar-cloud/revstore/internal/bench, desc: the server does not import its tools}
        planner:
          files: ["!$test", "**/internal/kube/*.go", "**/internal/kube/{graph,kinds,plan}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/client, desc: the rewind rules perform no I/O}
            - {pkg: github.com/voskar-cloud/revstore/internal/kube/apply, desc: the rewind rules perform no I/O}
            - {pkg: github.com/voskar-cloud/revstore/internal/kube/scan, desc: the rewind rules perform no I/O}
            - {pkg: go.etcd.io/etcd/client, desc: the rewind rules perform no I/O}
        replication:
          files: ["!$test", "**/internal/{bootstrap,consensus,transport,wal}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/mvcc, desc: replication knows nothing of keys}
            - {pkg: github.com/voskar-cloud/revstore/internal/storage, desc: replication knows nothing of keys}
            - {pkg: github.com/voskar-cloud/revstore/internal/watch, desc: replication knows nothing of keys}
        state-machine:
          files: ["!$test", "**/internal/{delta,mvcc,storage,watch,wire}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/consensus, desc: the state machine knows nothing of replication}
            - {pkg: github.com/voskar-cloud/revstore/internal/transport, desc: the state machine knows nothing of replication}
            - {pkg: github.com/voskar-cloud/revstore/internal/wal, desc: the state machine knows nothing of replication}
            - {pkg: go.etcd.io/raft, desc: the state machine knows nothing of replication}
  exclusions:
    presets:
      - common-false-positives
      - std-error-handling

formatters:
  enable:
    - gofumpt
    - goimports
  settings:
    goimports:
      local-prefixes: [github.com/voskar-cloud/revstore]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
