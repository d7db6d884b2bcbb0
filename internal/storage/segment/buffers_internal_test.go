package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

func TestSmallBudgetKeepsNoSpareBuffer(t *testing.T) {
	for budget, expectedCount := range map[membudget.Budget]int{512 << 20: 0, 1 << 30: 1, membudget.Ample: 1} {
		engine := &Engine{options: NewOptions(budget)}
		engine.addSpareBuffer(spareBuffer{content: new(make([]byte, engine.options.getBufferBytes()))})
		require.Len(t, engine.spareBuffers, expectedCount, "budget of %d bytes", budget)
	}
}
