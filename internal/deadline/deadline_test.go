package deadline

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestTimeoutFollowsLargestValidElapsedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for expected, values := range map[time.Duration][]string{
			status.RequestTimeout:                 {"-5", "text", "99999999999999"},
			status.RequestTimeout - 3*time.Second: {"3000", "1000"},
			lateTimeout:                           {"4294967295"},
		} {
			ctx := metadata.NewIncomingContext(t.Context(), metadata.MD{rpcmeta.ElapsedKey: values})
			require.Equal(t, expected, GetTimeout(StartCall(ctx, time.Now())), "values=%v", values)
		}
	})
}

func TestRunWaitReportsOnlyItsOwnDeadlineAsUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for callerTimeout, expected := range map[time.Duration]error{
			time.Second: context.DeadlineExceeded, time.Minute: rpctypes.ErrGRPCTimeout,
		} {
			ctx, cancel := context.WithTimeout(SetStartTime(t.Context(), time.Now()), callerTimeout)
			_, err := RunWait(ctx, func(ctx context.Context) (any, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			cancel()
			require.Equal(t, expected, err)
		}
	})
}
