# revctl printed Secrets that were stored as YAML

Found by an independent model tester at cab6a331 (ST11).

**Symptom.** With `--storage-media-type=application/yaml`, `get` and `diff` printed a Secret's data without `--show-secrets`.

**Cause.** `Decode` took every value that is neither protobuf, CBOR nor JSON for an application's own.

**Fix.** A YAML manifest under `/registry/`, or at a key of a Secret's form, is undecodable like CBOR, so it needs `--raw`. A restore
had also treated such objects as plain keys. Applications' manifests elsewhere stay plain.

**Test.** `TestDecodeClassifiesValues` in internal/kube.

**Cost.** Under another storage prefix, only Secrets are recognized.
