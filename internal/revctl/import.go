package revctl

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/etcdimport"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/seed"
)

type importRecord struct {
	Revision   kv.Revision `json:"revision"`
	KeyCount   int         `json:"key_count"`
	LeaseCount int         `json:"lease_count"`
	// StartRevision is the lowest revision at which the cluster can start. Revision is that of the snapshot.
	StartRevision kv.Revision `json:"start_revision"`
}

func (a *app) newImportCommand() *cobra.Command {
	var (
		target  seed.Target
		options etcdimport.Options
	)
	command := &cobra.Command{
		Use:   "import FILE --data-dir DIR [--revision N] [--voters N]",
		Short: "Prepare one member of a new cluster from a snapshot of etcd",
		Long: "Prepare one member of a new cluster from a file of \"etcdctl snapshot save\". Keys keep their revisions, versions\n" +
			"and leases. The revision jumps past any that clients may have seen, so their watches are refused and they list\n" +
			"again. Stop all writers before you save the snapshot.",
		Example: "  revctl import etcd.db --data-dir /var/lib/revstore",
		Args:    requireArguments(1, 1),
	}
	registerTargetFlags(command, &target, "lowest revision of the new cluster (default: derived from the clock)")
	command.Flags().BoolVar(&options.AllowMissingChecksum, "skip-hash-check", false,
		"accept a file without a checksum, such as member/snap/db of a stopped etcd")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		progress := newProgressLimiter()
		options.ReportProgress = func(importedCount, keyCount int) {
			if progress.Allow() {
				a.printNote("Imported %d of %d keys.", importedCount, keyCount)
			}
		}
		result, err := seed.ImportEtcd(command.Context(), arguments[0], target, options)
		if err != nil {
			return explainImportError(err)
		}
		if result.DetachedKeyCount != 0 {
			a.printNote("Warning: the lease of %s is not in the file. As in etcd, they never expire.", formatCount(result.DetachedKeyCount, "key"))
		}
		if access := result.Access; access != nil {
			a.printNote("Imported %s and %s. Authentication enabled: %t.",
				formatCount(len(access.Users), "user"), formatCount(len(access.Roles), "role"), access.IsEnabled)
			a.printNote("The new cluster has cluster version %d or later, also with --hold-cluster-version, so release %s cannot open it.",
				clusterversion.AccessControl, clusterversion.PreviousRelease)
		}
		record := importRecord{Revision: result.Revision, KeyCount: result.KeyCount, LeaseCount: len(result.LeaseTTLs), StartRevision: result.StartRevision}
		return a.printResult(record, fmt.Sprintf(
			"Imported %s and %s at revision %d into %s. The new cluster starts at or above revision %d.\n"+
				"Prepare every other member with the same file, then start them all.\n%s",
			formatCount(record.KeyCount, "key"), formatCount(record.LeaseCount, "lease"), record.Revision, target.DataDirectory,
			record.StartRevision, describeRequiredVoters(result.VoterCount)))
	}
	return command
}

func explainImportError(err error) error {
	switch {
	case errors.Is(err, etcdimport.ErrNotSnapshot):
		return fmt.Errorf("%w; decompress a compressed file first, or use \"revctl snapshot restore\" for a backup of revstore", err)
	case errors.Is(err, etcdimport.ErrMissingChecksum):
		return fmt.Errorf("%w: it is truncated, or a copy of member/snap/db, which needs --skip-hash-check", err)
	}
	return err
}
