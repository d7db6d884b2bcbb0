# Access control

A comparison with etcd's listeners found two holes. An `https` listener without a CA file admitted anyone with only a warning, and the peer listener admitted any certificate of the authority from any address. The first now needs `--allow-plaintext`, like `http`.

## How much of etcd's transport package to use

| Option | For | Against |
|---|---|---|
| `transport.NewListener` | Has the address check, which is not exported otherwise | Loads the authority once, so replacing it needs a restart. Reads the key pair for each handshake, so handshakes fail between the replacement of a certificate and of its key. Offers only `h2`, and hides the ALPN offer by which a connection is routed |
| `TLSInfo.ClientConfig`, `ConfigureCRLVerification` and `tlsutil`, rebuilt when a file changes | Versions, cipher suites, allowed names and revocation have etcd's meaning by construction; reloading stays | The address check is our own, 20 lines |

The second was chosen. A revocation list is read for each handshake and is not part of the "last valid set" of files: a broken key file must not delay a revocation.

## Stricter than etcd for certificates without names

The reason for the address check was kubeadm, where the API server's client certificate has the peers' authority. etcd's source shows that its check would not have helped: it passes every certificate that has no subject alternative name, and that certificate has none.

Refusing all such certificates would break clusters that use `--peer-client-cert-file` with client-only certificates. So one is accepted only if this member dials with such a certificate too, or if `--peer-cert-allowed-cn` identifies peers instead. A member with a single certificate always has a name in it, because Go's dialer requires one.
