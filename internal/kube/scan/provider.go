package scan

import (
	"bytes"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// IdentityProvider is the name that an EncryptionConfiguration gives to storage in plain text.
const IdentityProvider = "identity"

// kmsKeyIDField is the number of keyID in the EncryptedObject message of KMS v2.
const kmsKeyIDField = 2

// providerNameCount counts the names in PROVIDER:VERSION:KEYNAME.
const providerNameCount = 3

// IdentifyProvider returns what the API server needs to read value: PROVIDER:VERSION:KEYNAME, and for KMS v2 the key
// ID.
func IdentifyProvider(value []byte) string {
	encrypted, isEncrypted := bytes.CutPrefix(value, []byte(kube.EncryptedPrefix))
	if !isEncrypted {
		return IdentityProvider
	}
	parts := bytes.SplitN(encrypted, []byte(":"), providerNameCount+1)
	provider := string(bytes.Join(parts[:min(len(parts), providerNameCount)], []byte(":")))
	if len(parts) > providerNameCount && bytes.HasPrefix(encrypted, []byte("kms:v2:")) {
		for reader := (protofield.Reader{Remaining: parts[providerNameCount]}); reader.ReadField(); {
			if reader.Number == kmsKeyIDField {
				return provider + ":" + string(reader.Bytes)
			}
		}
	}
	return provider
}

// TrimKeyID removes the KMS v2 key ID from a result of IdentifyProvider.
func TrimKeyID(provider string) string {
	parts := strings.Split(provider, ":")
	return strings.Join(parts[:min(len(parts), providerNameCount)], ":")
}
