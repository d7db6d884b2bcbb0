package admission_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
)

// backgroundModel offers up to maxModelShare of background work, beside one write per millisecond.
type backgroundModel struct {
	*memberModel
	recentShare float64
}

const maxModelShare = 4

// measureShare returns the share that was used. getLatency maps the recent share to a write's latency, or to zero for no write.
func (m *backgroundModel) measureShare(duration time.Duration, getLatency func(share float64) time.Duration) float64 {
	var totalCost time.Duration
	for range duration / time.Millisecond {
		m.clock.Sleep(time.Millisecond)
		stepCount := 0
		for ; stepCount < maxModelShare && m.controller.GetBackgroundDelay() == 0; stepCount++ {
			m.controller.WaitToSend(admission.Snapshot, 1e6)
			totalCost += time.Millisecond
		}
		m.recentShare += (float64(stepCount) - m.recentShare) / 20
		latency := getLatency(m.recentShare)
		if latency > 0 {
			m.controller.RecordDepartures(0, 1, latency)
		}
	}
	return totalCost.Seconds() / duration.Seconds()
}

func TestBackgroundShare(t *testing.T) {
	const baseLatency = 2 * time.Millisecond
	for name, test := range map[string]struct {
		getLatency         func(share float64) time.Duration
		warmUp             time.Duration
		minShare, maxShare float64
	}{
		"no writes":               {func(float64) time.Duration { return 0 }, time.Second, 3.9, 4},
		"writes are not delayed":  {func(float64) time.Duration { return baseLatency }, 2 * time.Second, 3.9, 4},
		"the minimum is kept":     {func(float64) time.Duration { return 100 * baseLatency }, time.Second, 0.24, 0.26},
		"delay with other causes": {func(float64) time.Duration { return 3 * baseLatency }, time.Minute, 3.9, 4},
		"delay grows with the share": {
			func(share float64) time.Duration { return time.Duration(float64(baseLatency) * (1 + share/2)) }, time.Second, 0.7, 1.3,
		},
	} {
		model := backgroundModel{memberModel: newMemberModel(1, baseLatency)}
		model.measureShare(test.warmUp, test.getLatency)
		share := model.measureShare(5*time.Second, test.getLatency)
		require.GreaterOrEqual(t, share, test.minShare, name)
		require.LessOrEqual(t, share, test.maxShare, name)
	}
}

func TestPauseDuringStepDelaysLaterStepsOnlyBriefly(t *testing.T) {
	controller, clock := admissiontest.NewCongestedController()
	step := controller.StartStep(admission.Scan)
	clock.Sleep(time.Minute)
	step.FinishStep(1e12)
	require.Equal(t, 250*time.Millisecond, controller.GetBackgroundDelay())
}

func TestEveryDecisionIsCounted(t *testing.T) {
	registry, clock := prometheus.NewRegistry(), new(admissiontest.Clock)
	controller := admission.NewController(admission.Config{Clock: clock, Sleep: clock.Sleep, WindowCount: 1, Registerer: registry})
	for _, pendingCount := range []int{0, 1, 16} {
		controller.AdmitCritical(pendingCount)
		controller.AdmitForeground(0, admission.QueueState{PendingCount: pendingCount, ReleasedCount: min(pendingCount, 1)}, true)
		controller.AdmitHeaders(true)
		controller.WaitToSend(admission.Backup, 1000)
	}
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if len(metric.Label) == 2 && metric.Counter.GetValue() > 0 {
				counts[metric.Label[0].GetValue()+" "+metric.Label[1].GetValue()] = metric.Counter.GetValue()
			}
		}
	}
	require.Equal(t, map[string]float64{
		"critical admitted": 2, "critical refused": 1, "foreground admitted": 1, "foreground delayed": 1, "foreground refused": 2,
		"background admitted": 1, "background delayed": 2,
	}, counts)
}

func TestLargeBacklogMayDelayWritesLess(t *testing.T) {
	const baseLatency, backlogBytes = 2 * time.Millisecond, 5e9
	for cursorCount, expectedShare := range map[int]float64{1: 2, 4: 1, 100: 0.5} {
		model := backgroundModel{memberModel: newMemberModel(1, baseLatency)}
		reports := make([]admission.BacklogReport, cursorCount)
		share := model.measureShare(5*time.Second, func(share float64) time.Duration {
			for index := range reports {
				model.controller.ReportBacklog(&reports[index], backlogBytes)
			}
			return time.Duration(float64(baseLatency) * (1 + share/4))
		})
		require.InEpsilon(t, expectedShare, share, 0.25, "%d cursors", cursorCount)
	}
}
