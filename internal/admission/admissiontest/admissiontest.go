// Package admissiontest provides controllers on a simulated clock.
package admissiontest

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// Clock advances only in Sleep.
type Clock struct{ nanos atomic.Int64 }

// ReadWall implements clock.Clock.
func (c *Clock) ReadWall() time.Time { return time.Unix(0, c.nanos.Load()) }

// ReadMonotonic implements clock.Clock.
func (c *Clock) ReadMonotonic() time.Duration { return time.Duration(c.nanos.Load()) }

// Sleep advances the clock and returns at once.
func (c *Clock) Sleep(duration time.Duration) { c.nanos.Add(int64(duration)) }

// NewCongestedController returns a controller whose background share is at its minimum, for the next 100 ms.
func NewCongestedController() (*admission.Controller, *Clock) {
	clock := new(Clock)
	controller := admission.NewController(admission.Config{Clock: clock, Sleep: clock.Sleep})
	controller.RecordDepartures(0, 1, time.Millisecond)
	for range 10 {
		clock.Sleep(time.Second)
		controller.RecordDepartures(0, 1, 10*time.Millisecond)
	}
	return controller, clock
}
