package admission_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

func TestSemaphoreAlternatesBetweenClientsAndPrefersAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, granted := admission.NewFairSemaphore(1), make(chan rune)
		contexts := map[rune]context.Context{}
		for _, name := range "abc" {
			contexts[name] = admission.WithClient(t.Context(), admission.NewClient())
		}
		addWaiters := func(names string) {
			for _, name := range names {
				go func() {
					assert.NoError(t, semaphore.Acquire(contexts[name], 1))
					granted <- name
				}()
				synctest.Wait()
			}
		}
		requireGrants := func(names string) {
			for _, name := range names {
				semaphore.Release(1)
				require.Equal(t, string(name), string(<-granted))
			}
		}
		require.True(t, semaphore.TryAcquire(1))
		addWaiters("aaaabbb")
		requireGrants("aba")
		addWaiters("c")
		requireGrants("cbaba")
	})
}

func TestSemaphoreKeepsTheTurnOfALargeWaiterUntilItIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, results := admission.NewFairSemaphore(2), make(chan error, 2)
		require.True(t, semaphore.TryAcquire(1))
		ctx, cancel := context.WithCancel(admission.WithClient(t.Context(), admission.NewClient()))
		go func() { results <- semaphore.Acquire(ctx, 2) }()
		synctest.Wait()
		require.False(t, semaphore.TryAcquire(1))
		go func() { results <- semaphore.Acquire(t.Context(), 1) }()
		synctest.Wait()
		require.Empty(t, results)

		cancel()
		require.ElementsMatch(t, []error{nil, context.Canceled}, []error{<-results, <-results})
		semaphore.Release(2)
		require.True(t, semaphore.TryAcquire(2))
		require.False(t, semaphore.TryAcquire(1))
	})
}

func TestSemaphoreDividesTheTurnsOfAProxyAmongItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, granted := admission.NewFairSemaphore(1), make(chan rune)
		proxyCtx := admission.WithClient(t.Context(), admission.NewClient())
		contexts := map[rune]context.Context{'x': admission.WithClient(t.Context(), admission.NewClient())}
		for _, name := range "abc" {
			// The proxy appends its value to the one that its client has sent.
			pairs := metadata.Pairs(rpcmeta.SharedConnectionKey, "1", rpcmeta.SharedConnectionKey, string(name))
			contexts[name] = metadata.NewIncomingContext(proxyCtx, pairs)
		}
		addWaiters := func(names string) {
			for _, name := range names {
				go func() {
					assert.NoError(t, semaphore.Acquire(contexts[name], 1))
					granted <- name
				}()
				synctest.Wait()
			}
		}
		takeGrants := func(count int) (names string) {
			for range count {
				semaphore.Release(1)
				names += string(<-granted)
			}
			return names
		}
		require.True(t, semaphore.TryAcquire(1))
		addWaiters("aaaaabbcxxx")
		require.Equal(t, "axaxbxcabaa", takeGrants(11))

		// Two sequential clients do not starve the backlog of a third.
		addWaiters("aaaaaabc")
		var names string
		for strings.Count(names, "a") < 6 && len(names) < 18 {
			name := takeGrants(1)
			if names += name; name != "a" {
				addWaiters(name)
			}
		}
		require.Equal(t, 6, strings.Count(names, "a"), names)
		takeGrants(2)
	})
}
