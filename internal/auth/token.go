package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

// A token is the base64 of its signature, its issue time in Unix milliseconds and its user's name.
const (
	signatureBytes   = 16
	tokenHeaderBytes = signatureBytes + 8
)

// IssueToken returns a token that every server accepts until the user's token key changes.
func IssueToken(holder *accesspb.User, issueTime time.Time) string {
	payload := append(binary.BigEndian.AppendUint64(nil, uint64(issueTime.UnixMilli())), holder.Name...)
	return base64.RawURLEncoding.EncodeToString(append(computeSignature(holder, payload), payload...))
}

func computeSignature(holder *accesspb.User, payload []byte) []byte {
	signer := hmac.New(sha256.New, holder.TokenKey)
	signer.Write(payload)
	return signer.Sum(nil)[:signatureBytes]
}

// VerifyToken does not check the age of token.
func (s *State) VerifyToken(token string) (caller Identity, issueTime time.Time, err error) {
	decoded, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(decoded) <= tokenHeaderBytes {
		return caller, issueTime, rpctypes.ErrGRPCInvalidAuthToken
	}
	signature, payload := decoded[:signatureBytes], decoded[signatureBytes:]
	holder := s.FindUser(string(decoded[tokenHeaderBytes:]))
	if len(holder.GetTokenKey()) == 0 || !hmac.Equal(signature, computeSignature(holder, payload)) {
		return caller, issueTime, rpctypes.ErrGRPCInvalidAuthToken
	}
	issueTime = time.UnixMilli(int64(binary.BigEndian.Uint64(payload)))
	return Identity{User: string(holder.Name), Revision: holder.KeySequence}, issueTime, nil
}
