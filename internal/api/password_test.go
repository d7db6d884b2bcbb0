package api

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// hashDuration is that of the default cost, on the fake clock of a test.
const hashDuration = 65 * time.Millisecond

// newSimulatedHashers takes each password as its own hash.
func newSimulatedHashers(processorCount int) *passwordHashers {
	hashers := newPasswordHashers(processorCount)
	hashers.compareHash = func(hash, password []byte) error {
		time.Sleep(hashDuration)
		if !bytes.Equal(hash, password) {
			return bcrypt.ErrMismatchedHashAndPassword
		}
		return nil
	}
	return hashers
}

func TestReconnectingClientsLogInWithinThirdOfTTL(t *testing.T) {
	for _, test := range []struct{ processorCount, userCount, clientCount int }{{2, 1, 5000}, {2, 40, 1000}, {7, 120, 120}} {
		synctest.Test(t, func(t *testing.T) {
			hashers := newSimulatedHashers(test.processorCount)
			floodCtx, stopFlood := context.WithCancel(t.Context())
			var flood, logins sync.WaitGroup
			for range 1000 {
				ctx := admission.WithClient(floodCtx, admission.NewClient())
				flood.Go(func() { assert.Error(t, hashers.checkFirstLogin(ctx, []byte("password"), "guess")) })
			}
			synctest.Wait()
			startTime := time.Now()
			for index := range test.clientCount {
				ctx, password := admission.WithClient(t.Context(), admission.NewClient()), fmt.Sprint(index%test.userCount)
				for range 3 { // Its renewals, and two streams of watchers.
					logins.Go(func() { assert.NoError(t, hashers.checkRepeatedLogin(ctx, []byte(password), password)) })
				}
			}
			logins.Wait()
			assert.Less(t, time.Since(startTime), 10*time.Second/3, "%+v", test)
			stopFlood()
			flood.Wait()
		})
	}
}

func TestRepeatedLoginSharesOnlyHashOfSamePassword(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hashers, hash := newSimulatedHashers(1), []byte("password")
		canceledCtx, cancel := context.WithCancel(t.Context())
		var logins sync.WaitGroup
		startLogin := func(ctx context.Context, password string, expected error) {
			logins.Go(func() { assert.ErrorIs(t, hashers.checkRepeatedLogin(ctx, hash, password), expected) })
			synctest.Wait()
		}
		startLogin(t.Context(), "first guess", rpctypes.ErrGRPCAuthFailed)
		startLogin(canceledCtx, "password", context.Canceled)
		startLogin(t.Context(), "password", nil)
		startLogin(t.Context(), "second guess", rpctypes.ErrGRPCAuthFailed)
		cancel()
		logins.Wait()

		startTime := time.Now()
		require.NoError(t, hashers.checkRepeatedLogin(t.Context(), hash, "password"))
		require.Equal(t, hashDuration, time.Since(startTime), "an earlier result was kept")
	})
}

func TestFirstLoginsShareHashOnlyWithinClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 5
		hashers, startTime := newSimulatedHashers(1), time.Now()
		var logins sync.WaitGroup
		for range clientCount {
			ctx := admission.WithClient(t.Context(), admission.NewClient())
			for range 3 {
				logins.Go(func() { assert.NoError(t, hashers.checkFirstLogin(ctx, []byte("password"), "password")) })
			}
		}
		logins.Wait()
		require.Equal(t, clientCount*hashDuration, time.Since(startTime))
	})
}
