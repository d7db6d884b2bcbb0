package seed

import (
	"context"
	"os"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// OpenBackup returns a store for reads of source, which the caller must close. It has unnamed files in the
// temporary directory.
func OpenBackup(
	ctx context.Context, source backup.Source,
) (opened *mvcc.Store, description backup.Description, err error) {
	err = ReadBackup(ctx, source, os.TempDir(), func(content Content) (err error) {
		description = content.Description
		// The view of this second store keeps the files readable after ReadBackup has closed the engine.
		opened, err = mvcc.Open(content.Engine, content.Store.MarshalState(), nil)
		return err
	})
	if err != nil && opened != nil {
		opened.Close()
	}
	return opened, description, err
}
