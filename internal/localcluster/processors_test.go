package localcluster

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideProcessors(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	require.Equal(t, []string{"GOMAXPROCS=32"}, DivideProcessors(1))
	require.Equal(t, []string{"GOMAXPROCS=7"}, DivideProcessors(5))
	require.Equal(t, []string{"GOMAXPROCS=4"}, DivideProcessors(20))
	runtime.GOMAXPROCS(2)
	require.Equal(t, []string{"GOMAXPROCS=2"}, DivideProcessors(5))
	t.Setenv("GOMAXPROCS", "3")
	require.Empty(t, DivideProcessors(5))
}
