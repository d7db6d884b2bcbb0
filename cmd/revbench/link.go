package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/voskar-cloud/revstore/internal/bench/target"
)

func newLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "link",
		Short: "Emulate the links of a running cluster for other processes",
		Long:  "Print the URLs that reach --endpoints through emulated links, and relay connections until Ctrl-C.",
		Args:  cobra.NoArgs,
	}
	var config target.Config
	command.Flags().StringSliceVar(&config.Endpoints, "endpoints", nil, "client URLs of a running cluster")
	addLinkFlags(command.Flags(), &config.Links, target.MemberLinks)
	_ = command.MarkFlagRequired("endpoints") // The flag exists.
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.Links.Scope = normalizeName(config.Links.Scope)
		cluster, err := target.Open(command.Context(), config)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(cluster.DirectRoute.WriteEndpoints, ","))
		if err == nil {
			<-command.Context().Done()
		}
		return errors.Join(err, cluster.Close())
	}
	return command
}
