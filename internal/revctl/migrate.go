package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/migrate"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const retireEtcdText = "Stop etcd, and follow \"Retire the old store\" in docs/migration.md, " +
	"so that nothing starts it on outdated data.\n"

// retryTimeoutFactor is the number of command timeouts for which a cutover or an abort repeats failed attempts.
const retryTimeoutFactor = 4

type migrationRecord struct {
	IsCompleted bool `json:"is_completed"`
}

func (a *app) newMigrateCommand() *cobra.Command {
	var (
		source   connectionOptions
		migrator = migrate.Migrator{ReportProgress: a.printNote}
	)
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Replace a running etcd with a new cluster",
		Long: "Replace the etcd at --from with the new cluster at --endpoints. From the first \"follow\" until the cutover, the new\n" +
			"cluster forwards its clients' requests to etcd. Each command ends the previous one, and can be repeated.",
		Example: "  revctl migrate follow --from etcd1:2379,etcd2:2379,etcd3:2379\n  revctl migrate cutover --from etcd1:2379,etcd2:2379,etcd3:2379",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	flags.StringSliceVar(&source.endpoints, "from", nil, "client addresses of etcd, which the new members must reach too")
	flags.StringVar(&source.tls.TrustedCAFile, "from-cacert", "", "certificate authority that verifies etcd (default: --cacert)")
	flags.StringVar(&source.tls.CertFile, "from-cert", "", "client certificate for etcd (default: --cert)")
	flags.StringVar(&source.tls.KeyFile, "from-key", "", "key of --from-cert")
	flags.StringVar(&source.login.User, "from-user", "", "`NAME[:PASSWORD]` for etcd (default: --user)")
	flags.StringVar(&migrator.WorkDirectory, "work-dir", ".", "directory for a temporary snapshot of etcd")
	addCommand := func(name, summary string, run func(context.Context) error, record migrationRecord, text string) {
		command.AddCommand(&cobra.Command{
			Use: name + " --from ETCD", Short: summary, Args: cobra.NoArgs,
			PreRunE: func(*cobra.Command, []string) error {
				// The new cluster gets the users of etcd, so one login serves for both.
				etcdLogin, storeLogin := &source.login, &a.connection.login
				err := errors.Join(a.completeLogin(etcdLogin, "from-user"), a.completeLogin(storeLogin, "user"))
				*etcdLogin, *storeLogin = cmp.Or(*etcdLogin, *storeLogin), cmp.Or(*storeLogin, *etcdLogin)
				return err
			},
			RunE: a.runConnected(func(ctx context.Context, _ []string) error {
				err := a.configureMigrator(ctx, &migrator, &source)
				if err == nil {
					err = run(ctx)
				}
				if errors.Is(err, migrate.ErrCompleted) {
					return fmt.Errorf("%w, and etcd must stay fenced; \"revctl export\" is the way back", err)
				} else if err != nil {
					return err
				}
				return a.printResult(record, text)
			}),
		})
	}
	addCommand("follow", "Copy etcd, and keep the copy current until interrupted", migrator.FollowEtcd,
		migrationRecord{}, "Another \"revctl migrate\" has taken over.\n")
	addCommand("cutover", "Verify the copy, fence etcd, and serve its clients from the copy", migrator.CutOver,
		migrationRecord{IsCompleted: true}, "The migration is completed, and etcd has no quorum.\n"+retireEtcdText)
	addCommand("abort", "End an unfinished cutover, so that etcd accepts writes again", migrator.AbortCutover,
		migrationRecord{}, "etcd accepts writes. The new cluster still forwards its clients' requests to etcd.\n")
	return command
}

// configureMigrator completes source with the global flags, and checks that etcd answers.
func (a *app) configureMigrator(ctx context.Context, migrator *migrate.Migrator, source *connectionOptions) error {
	source.dialTimeout, source.tls.InsecureSkipVerify = a.connection.dialTimeout, a.connection.tls.InsecureSkipVerify
	source.tls.TrustedCAFile = cmp.Or(source.tls.TrustedCAFile, a.connection.tls.TrustedCAFile)
	if source.tls.Empty() {
		source.tls.CertFile, source.tls.KeyFile = a.connection.tls.CertFile, a.connection.tls.KeyFile
	}
	err := source.loadCertificates()
	if err != nil {
		return fmt.Errorf("certificates for --from: %w", err)
	}
	endpoints := upstream.AddDefaultSchemes(source.listEndpoints(), source.tlsConfig != nil)
	if len(endpoints) == 0 {
		return errors.New("--from is empty, expected at least one HOST:PORT of etcd")
	}
	migrator.RetryTimeout = retryTimeoutFactor * a.connection.requestTimeout
	migrator.DialTimeout, migrator.RequestTimeout = a.connection.dialTimeout, a.connection.requestTimeout
	migrator.StoreEndpoints, migrator.StoreTLS = a.connection.listEndpoints(), a.connection.tlsConfig
	migrator.EtcdLogin, migrator.StoreLogin = source.login, a.connection.login
	migrator.EtcdEndpoints, migrator.EtcdTLS = endpoints, source.tlsConfig
	migrator.StoreTLSFiles, migrator.EtcdTLSFiles = a.connection.tls, source.tls
	etcd, _, err := source.dialEndpoints(ctx, endpoints)
	switch {
	case err == nil:
		return etcd.Close()
	case migrator.IsEtcdLeaderlessAfterCutover(ctx):
		return nil
	}
	return fmt.Errorf("cannot connect to --from %s: %w%s", strings.Join(endpoints, ","), err, describeLoginError(err))
}
