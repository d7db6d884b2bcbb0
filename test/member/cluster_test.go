package member

import (
	"testing"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// testCluster carries the methods that only this package's tests use.
type testCluster struct{ *processtest.Fixture }

func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	return &testCluster{processtest.StartCluster(t, config)}
}
