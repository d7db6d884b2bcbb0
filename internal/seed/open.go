package seed

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// OpenBackup returns a store for reads of the backup at path, which the caller must close. Its files are extracted to a
// private temporary directory, and unlinked as soon as they are open, ctx ends or SIGHUP arrives.
func OpenBackup(ctx context.Context, path string) (opened *mvcc.Store, description backup.Description, err error) {
	if !signal.Ignored(syscall.SIGHUP) {
		var restoreSignal func()
		ctx, restoreSignal = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer restoreSignal()
	}
	directory, err := os.MkdirTemp("", "revctl-backup-")
	if err != nil {
		return nil, description, err
	}
	defer context.AfterFunc(ctx, func() { _ = os.RemoveAll(directory) })()
	description, err = ReadBackup(path, directory, func(content Content) (err error) {
		// The view of this second store keeps the files readable after ReadBackup has closed the engine.
		opened, err = mvcc.Open(content.Engine, content.Store.MarshalState(), nil)
		return err
	})
	err = errors.Join(err, ctx.Err(), os.RemoveAll(directory))
	if err != nil && opened != nil {
		opened.Close()
	}
	return opened, description, err
}
