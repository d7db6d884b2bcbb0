package plugin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestUndecodableObjectIsNotAbsent(t *testing.T) {
	connection := client.Wrap(clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{})))
	ctx, step := clustertest.NewContext(t), &plan.Step{Key: "/registry/secrets/shop/db", Action: kube.ActionCreate}
	response, err := connection.Put(ctx, step.Key, kube.EncryptedPrefix+"unknown:")
	require.NoError(t, err)
	step.WrittenRevision = response.Header.Revision
	gateway := &Gateway{store: scan.NewStore(connection, kube.DefaultPrefix)}
	_, err = gateway.readLiveVersion(ctx, step)
	require.ErrorIs(t, err, kube.ErrEncrypted)
}
