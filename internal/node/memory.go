package node

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

// hugePageAdvice is given once, because a later call would clear the freed heap, and so make it resident.
var hugePageAdvice sync.Once

// applyMemoryBudget returns configured or, if that is zero, the limit of the cgroup or else the machine's memory. It sets
// Go's memory limit to 90% of the result, unless the operator set GOMEMLIMIT. It lowers GOMAXPROCS to what the result supports.
func applyMemoryBudget(configured membudget.Budget) (membudget.Budget, error) {
	provider := memlimit.Limit(uint64(configured))
	if configured == 0 {
		provider = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)
	}
	budgetBytes, err := provider()
	if err != nil {
		return 0, fmt.Errorf("determine the available memory; set --memory-budget instead: %w", err)
	}
	maxProcessorCount := membudget.Budget(budgetBytes).GetMaxProcessorCount()
	if runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
	_, err = memlimit.Set(memlimit.WithProvider(memlimit.Limit(budgetBytes)))
	hugePageAdvice.Do(func() { adviseHugePages(min(int64(budgetBytes), debug.SetMemoryLimit(-1))) })
	return membudget.Budget(budgetBytes), err
}

func registerMemoryBudget(registry prometheus.Registerer, budget membudget.Budget) {
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "revstore_memory_budget_bytes", Help: "The memory for which queues, caches and responses are sized.",
	}).Set(float64(budget))
}
