package api

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/singleflight"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// passwordHashers schedules the bcrypt hashes of a server. clientv3 logs in before each stream, so the leases of
// reconnecting clients wait for them. No result outlasts its computation.
type passwordHashers struct {
	// processors admits every hash. firstLogins precedes it for a caller without a token, so that any number of those
	// take half of the processors, and delay a reconnecting client by at most one hash.
	processors, firstLogins *admission.FairSemaphore
	// running shares a hash among the concurrent logins of one client, and among those of a user's token holders. Other
	// callers could tell a correct guess by its early answer.
	running     singleflight.Group
	compareHash func(hash, password []byte) error
}

func newPasswordHashers(processorCount int) *passwordHashers {
	return &passwordHashers{
		processors:  admission.NewFairSemaphore(int64(processorCount)),
		firstLogins: admission.NewFairSemaphore(int64(max(1, processorCount/2))),
		compareHash: bcrypt.CompareHashAndPassword,
	}
}

func runWithSemaphore(ctx context.Context, slots *admission.FairSemaphore, run func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return run()
}

func (h *passwordHashers) hashPassword(ctx context.Context, password string, cost int) (hash []byte, err error) {
	err = runWithSemaphore(ctx, h.firstLogins, func() error {
		return runWithSemaphore(ctx, h.processors, func() (err error) {
			hash, err = bcrypt.GenerateFromPassword([]byte(password), cost)
			return err
		})
	})
	return hash, err
}

func (h *passwordHashers) checkPassword(ctx context.Context, hash []byte, password string) error {
	return runWithSemaphore(ctx, h.processors, func() error {
		if h.compareHash(hash, []byte(password)) != nil {
			return rpctypes.ErrGRPCAuthFailed
		}
		return nil
	})
}

func (h *passwordHashers) checkFirstLogin(ctx context.Context, hash []byte, password string) error {
	client := fmt.Sprintf("%p %s", admission.GetClient(ctx), rpcmeta.GetRelayedClientID(ctx))
	return h.shareCheck(ctx, client, hash, password, func() error {
		return runWithSemaphore(ctx, h.firstLogins, func() error { return h.checkPassword(ctx, hash, password) })
	})
}

// checkRepeatedLogin is for a caller with a token of the user.
func (h *passwordHashers) checkRepeatedLogin(ctx context.Context, hash []byte, password string) error {
	return h.shareCheck(ctx, "", hash, password, func() error { return h.checkPassword(ctx, hash, password) })
}

// shareCheck returns the result of check, or that of a running one with the same scope, hash and password.
func (h *passwordHashers) shareCheck(ctx context.Context, scope string, hash []byte, password string, check func() error) error {
	key := fmt.Sprintf("%q%q%s", scope, hash, password)
	for {
		_, err, _ := h.running.Do(key, func() (any, error) { return nil, check() })
		// Any other error is the end of the context of the caller that was to compute the hash.
		if err == nil || errors.Is(err, rpctypes.ErrGRPCAuthFailed) || ctx.Err() != nil {
			return err
		}
	}
}
