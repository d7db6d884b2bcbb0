package fault

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// registerModel is one key, whose state is a Pair. The input is the whole Operation.
var registerModel = porcupine.Model{
	Init: func() any { return Pair{} },
	Step: func(state, input, _ any) (bool, any) {
		pair, operation := state.(Pair), input.(Operation)
		switch {
		case operation.Error == "" && operation.Observed != pair:
			return false, pair
		case operation.Kind == CompareAndSwap && operation.IsApplied != (pair.Revision == operation.ExpectedRevision):
			return false, pair
		case !operation.IsApplied:
			return true, pair
		case operation.Kind == Delete:
			return operation.Revision > pair.Revision, Pair{}
		default:
			return operation.Revision > pair.Revision, Pair{operation.ID, operation.Revision}
		}
	},
}

// checkLinearizability omits the failed requests that are not in the log: if one had an effect
// nevertheless, the operation that observed it cannot be linearized.
func checkLinearizability(record *Record) error {
	revisions, histories := record.getWriteRevisions(), map[int][]porcupine.Operation{}
	for _, operation := range record.Operations {
		if operation.Error != "" {
			if operation.Revision, operation.IsApplied = revisions[operation.ID]; !operation.IsApplied {
				continue
			}
			operation.ReturnTime = math.MaxInt64
		}
		entry := porcupine.Operation{Input: operation, Call: int64(operation.CallTime), Return: int64(operation.ReturnTime)}
		histories[operation.Key] = append(histories[operation.Key], entry)
	}
	for _, key := range slices.Sorted(maps.Keys(histories)) {
		if !porcupine.CheckOperations(registerModel, histories[key]) {
			return fmt.Errorf("the %d operations on key %d have no legal order", len(histories[key]), key)
		}
	}
	return nil
}
