package outlier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeProbe(f *testing.F) {
	f.Add(AppendProbe(nil, &Probe{Sent: Stamp{1, 2}, Report: Report{Cause: 200, Priority: -1, CanLead: true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if probe, err := DecodeProbe(data); err == nil {
			repeated, err := DecodeProbe(AppendProbe(nil, probe))
			require.NoError(t, err)
			require.Equal(t, probe, repeated)
			require.Equal(t, probe.Cause == CauseNone, probe.Cause.String() == "")
		}
	})
}
