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
    # Imports point one way. Each rule denies the layers above its packages; tests are exempt.
    depguard:
      rules:
        product:
          files: ["!$test", "!**/test/**"]
          deny:
            - {pkg: go.etcd.io/etcd/server, desc: no package of etcd's server is linked into the product}
        transformers:
          files: ["!$test", "!**/test/**", "!**/internal/kube/*.go"]
          deny:
            - {pkg: k8s.io/apiserver, desc: only revctl holds encryption keys through package kube}
        server:
          files:
            - "!$test"
            - "**/cmd/revstore/**"
            - "**/internal/{api,bootstrap,clock,consensus,delta,grpcserver,kv,mvcc,node,replica,snapshot,storage,transport,vfs,wal,watch,wire}/**"
          deny:
            - {pkg: k8s.io, desc: Kubernetes libraries are linked only into revctl}
            - {pkg: github.com/voskar-cloud/revstore/internal/kube, desc: kube is linked only into revctl}
            - {pkg: github.com/voskar-cloud/revstore/internal/revctl, desc: the server does not import its tools}
            - {pkg: github.com/voskar-cloud/revstore/internal/bench, desc: the server does not import its tools}
        below-node:
          files: ["!$test", "**/internal/{api,bootstrap,clock,consensus,delta,grpcserver,kv,mvcc,replica,snapshot,storage,transport,vfs,wal,watch,wire}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/node, desc: node wires the other packages}
        below-replica:
          files: ["!$test", "**/internal/{api,bootstrap,clock,consensus,delta,grpcserver,kv,mvcc,snapshot,storage,transport,vfs,wal,watch,wire}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/replica, desc: replica joins consensus and the state machine}
        below-api:
          files: ["!$test", "**/internal/{bootstrap,clock,consensus,delta,grpcserver,kv,mvcc,snapshot,storage,transport,vfs,wal,watch,wire}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/api, desc: api is the top of the request path}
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
        storage:
          files: ["!$test", "**/internal/{delta,snapshot,storage}/**"]
          deny:
            - {pkg: github.com/voskar-cloud/revstore/internal/mvcc, desc: storage is below the state machine}
            - {pkg: github.com/voskar-cloud/revstore/internal/watch, desc: storage is below the state machine}
        foundation:
          files: ["!$test", "**/internal/{clock,freelist,kv,membudget,protofield,vfs}/**"]
          allow: [github.com/voskar-cloud/revstore/internal/vfs]
          list-mode: lax
          deny:
            - {pkg: github.com/voskar-cloud/revstore, desc: foundation packages import no other package of the module}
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
