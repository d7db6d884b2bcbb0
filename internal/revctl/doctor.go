package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/revctl/doctor"
)

const (
	// growthInterval separates the two scrapes from which the growth of the storage is extrapolated.
	growthInterval = 3 * time.Second
	// maxArchiveAge is the threshold of the alert RevstoreArchiveStale.
	maxArchiveAge = 2 * time.Minute
)

func (a *app) newDoctorCommand() *cobra.Command {
	var archiveLocation string
	command := &cobra.Command{
		Use:   "doctor [--archive URL]",
		Short: "Check the setup of the cluster, and print remedies",
		Long: "Check the members' builds, clocks, certificates, file systems, space and --initial-cluster, and kubeadm's\n" +
			"ConfigMap and image tags. The exit code is 1 if anything is found.",
		Args: requireArguments(0, 0),
		RunE: a.runConnected(func(ctx context.Context, _ []string) error {
			a.client.RequestTimeout = a.connection.dialTimeout
			findings := a.listFindings(ctx)
			if archiveLocation != "" {
				findings = append(findings, a.checkArchive(ctx, archiveLocation)...)
			}
			var text strings.Builder
			for _, finding := range findings {
				fmt.Fprintf(&text, "%s (%s): %s.\n  %s\n", finding.Subject, finding.Check, finding.Problem, finding.Remedy)
			}
			if err := a.printResult(findings, cmp.Or(text.String(), "No problem was found.\n")); err != nil || len(findings) == 0 {
				return err
			}
			return errors.New("found " + formatCount(len(findings), "problem"))
		}),
	}
	command.Flags().StringVar(&archiveLocation, "archive", "",
		"also check the cluster and the age of the archive at `URL`")
	return command
}

func (a *app) checkArchive(ctx context.Context, location string) []doctor.Finding {
	newFindings := func(err error, remedy string) []doctor.Finding {
		return []doctor.Finding{{Check: "archive", Subject: location, Problem: err.Error(), Remedy: remedy}}
	}
	_, status, err := a.readArchiveStatus(ctx, location)
	if err == nil {
		err = a.checkArchivedCluster(ctx, status)
	}
	if err != nil {
		return newFindings(err, `Compare the URL with the --to of this cluster's "revctl archive run"`)
	}
	age := time.Since(status.Newest.Time).Round(100 * time.Millisecond)
	if age > maxArchiveAge {
		return newFindings(fmt.Errorf("its newest point is %s old, and later writes are not in it", age),
			`Start "revctl archive run", or read its log`)
	}
	a.printNote("The archive's newest point is %s old.", max(age, 0))
	return nil
}

func (a *app) listFindings(ctx context.Context) []doctor.Finding {
	findings, cluster := []doctor.Finding{}, doctor.Cluster{PeerURLs: map[string][]string{}}
	addFailure := func(check, subject, remedy string, err error) {
		findings = append(findings, doctor.Finding{Check: check, Subject: subject, Problem: err.Error(), Remedy: remedy})
	}
	const statusAdvice = `See "revctl status"`
	statuses := a.listMemberStatuses(ctx, nil)
	members, errs := make([]doctor.Member, len(statuses)), make([]error, len(statuses))
	var group sync.WaitGroup
	for index, status := range statuses {
		members[index].Name = cmp.Or(status.Name, status.ID, status.Endpoint)
		if status.Role != roleUnreachable {
			group.Go(func() { errs[index] = a.scrapeMember(ctx, status.Endpoint, &members[index]) })
		}
	}
	group.Wait()
	for index, status := range statuses {
		name := members[index].Name
		for _, problem := range status.Problems {
			addFailure("status", name, statusAdvice, errors.New(problem))
		}
		if errs[index] != nil {
			addFailure("metrics", name, "Let revctl reach /metrics on its client URL", errs[index])
		} else if status.Role != roleUnreachable {
			cluster.Members = append(cluster.Members, members[index])
		}
	}
	listed, listErr := a.listMembers(ctx, clientv3.WithSerializable())
	for _, member := range listed {
		cluster.PeerURLs[cmp.Or(member.Name, formatID(member.ID))] = member.PeerURLs
	}
	window, windowErr := a.getWindow(ctx)
	if !window.OldestTime.IsZero() {
		cluster.WindowAge = window.Time.Sub(window.OldestTime)
	}
	findings = append(findings, doctor.CheckCluster(cluster)...)
	if err := cmp.Or(listErr, windowErr); err != nil {
		addFailure("status", "cluster", statusAdvice, fmt.Errorf("it serves no read, so kubeadm's settings were not checked: %w", err))
	} else if kubeadm, err := a.readKubeadm(ctx); err != nil {
		addFailure("kubeadm", "cluster",
			"Use a --user that may read ConfigMaps and Pods and, if those are encrypted, give --encryption-config", err)
	} else if kubeadm != nil {
		findings = append(findings, doctor.CheckKubeadm(*kubeadm, cluster.Members)...)
	}
	return findings
}

func (a *app) scrapeMember(ctx context.Context, endpoint string, member *doctor.Member) (err error) {
	if !strings.Contains(endpoint, "://") {
		scheme := "http://"
		if a.connection.tlsConfig != nil {
			scheme = "https://"
		}
		endpoint = scheme + endpoint
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: a.connection.tlsConfig}, Timeout: a.connection.dialTimeout}
	defer client.CloseIdleConnections()
	endpoint = strings.TrimSuffix(endpoint, "/")
	if member.Before, err = doctor.FetchScrape(ctx, client, endpoint); err != nil {
		return err
	}
	select {
	case <-time.After(growthInterval):
	case <-ctx.Done():
	}
	member.After, err = doctor.FetchScrape(ctx, client, endpoint)
	return err
}

// readKubeadm returns nil if the cluster holds no ConfigMap of kubeadm.
func (a *app) readKubeadm(ctx context.Context) (*doctor.Kubeadm, error) {
	if err := a.loadEncryptionConfig(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := a.client.LimitContext(ctx)
	defer cancel()
	response, err := a.client.Txn(ctx).Then(
		clientv3.OpGet(path.Join("/", a.connection.kubePrefix, "configmaps/kube-system/kubeadm-config")),
		clientv3.OpGet(path.Join("/", a.connection.kubePrefix, "pods/kube-system/etcd-"), clientv3.WithPrefix()),
	).Commit()
	if err != nil || len(response.Responses[0].GetResponseRange().GetKvs()) == 0 {
		return nil, err
	}
	kubeadm := &doctor.Kubeadm{Images: map[string]string{}}
	for _, result := range response.Responses {
		for _, pair := range result.GetResponseRange().GetKvs() {
			object, err := a.store.DecodeValue(ctx, string(pair.Key), pair.Value)
			if err != nil {
				return nil, fmt.Errorf("%q: %w", pair.Key, err)
			}
			switch object.Kind.Kind {
			case "ConfigMap":
				kubeadm.ClusterConfiguration = kube.ConvertObject[corev1.ConfigMap](object).Data["ClusterConfiguration"]
			case "Pod":
				pod := kube.ConvertObject[corev1.Pod](object)
				if pod.Labels["component"] == "etcd" && len(pod.Spec.Containers) > 0 {
					kubeadm.Images[pod.Name] = pod.Spec.Containers[0].Image
				}
			}
		}
	}
	return kubeadm, nil
}
