package etcdimport

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/bbolt"
)

func countVoters(transaction *bbolt.Tx) (voterCount int, err error) {
	members := transaction.Bucket([]byte("members"))
	if members == nil {
		return 0, nil
	}
	err = members.ForEach(func(id, encoded []byte) error {
		var member struct {
			IsLearner bool `json:"isLearner"`
		}
		if err := json.Unmarshal(encoded, &member); err != nil {
			return fmt.Errorf("%w: member %q: %w", ErrDamaged, id, err)
		}
		if !member.IsLearner {
			voterCount++
		}
		return nil
	})
	return voterCount, err
}
