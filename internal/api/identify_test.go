package api

import (
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

func BenchmarkIdentifyAndAuthorize(b *testing.B) {
	name, key := []byte("tenant"), []byte("/tenant/pods/default/web-0")
	granted := &accesspb.Permission{Key: []byte("/tenant/"), RangeEnd: []byte("/tenant0")}
	access := auth.Initial.ReplaceWith(&accesspb.State{
		IsEnabled: true,
		Users:     []*accesspb.User{{Name: name, PasswordHash: name, Roles: [][]byte{name}}},
		Roles:     []*accesspb.Role{{Name: name, Permissions: []*accesspb.Permission{granted}}},
	})
	s, token := &service{tokens: tokenCache{ttl: time.Hour}}, auth.IssueToken(access.FindUser("tenant"), time.Now())
	for kind, client := range map[string]auth.Credentials{"certificate": {CertificateName: "tenant"}, "token": {Token: token}} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				caller, err := s.identifyChain(access, []auth.Credentials{client}, true)
				if granted := newGrant(
					access,
					caller,
					err,
				); granted.err != nil ||
					!granted.permissions.CanRead(key, nil) {
					b.Fatal("the tenant is denied: ", granted.err)
				}
			}
		})
	}
	b.Run("signature", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := access.VerifyToken(token); err != nil {
				b.Fatal(err)
			}
		}
	})
}
