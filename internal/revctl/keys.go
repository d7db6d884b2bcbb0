package revctl

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/encryption"
)

// registerRecipientFlag makes command set a.recipients before it runs.
func (a *app) registerRecipientFlag(command *cobra.Command) {
	texts := command.Flags().StringArray(
		"encrypt-to",
		nil,
		"encrypt to the age public key `RECIPIENT`; can be repeated",
	)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		a.recipients, err = encryption.ParseRecipients(*texts)
		if err != nil {
			return fmt.Errorf("--encrypt-to: %w", err)
		}
		return nil
	}
}

func (a *app) loadIdentities() (err error) {
	a.identities, err = encryption.LoadIdentities(a.identityPath)
	if err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	return nil
}

func (a *app) newBackupFile(path string) backup.File {
	return backup.File{Path: path, Identities: a.identities}
}
