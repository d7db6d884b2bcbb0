package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
)

// This example lists the history of a key, and reads the key as of a time.
func Example() {
	endpoints, stopCluster := startExampleCluster()
	defer stopCluster()
	store, err := client.New(clientv3.Config{Endpoints: endpoints})
	checkError(err)
	defer store.Close()
	ctx := context.Background()

	_, err = store.Put(ctx, "color", "blue")
	checkError(err)
	beforeUpdate, err := store.GetCommitTime(ctx, 2)
	checkError(err)
	time.Sleep(10 * time.Millisecond)
	_, err = store.Put(ctx, "color", "red")
	checkError(err)

	for version, err := range store.ListVersions(ctx, client.SelectKey("color"), client.ListOptions{WithValues: true}) {
		checkError(err)
		fmt.Println(version.Revision, version.Operation, string(version.Value))
	}
	revision, err := store.GetRevisionAt(ctx, beforeUpdate)
	checkError(err)
	response, err := store.Get(ctx, "color", clientv3.WithRev(revision))
	checkError(err)
	fmt.Println("before the update:", string(response.Kvs[0].Value))
	// Output:
	// 3 OPERATION_UPDATE red
	// 2 OPERATION_CREATE blue
	// before the update: blue
}

// A dry run's revision guards the restore against changes that its plan did not show.
func ExampleClient_Restore() {
	endpoints, stopCluster := startExampleCluster()
	defer stopCluster()
	store, err := client.New(clientv3.Config{Endpoints: endpoints})
	checkError(err)
	defer store.Close()
	ctx, keys := context.Background(), client.SelectPrefix("/config/")

	good, err := store.Put(ctx, "/config/color", "blue")
	checkError(err)
	_, err = store.Put(ctx, "/config/color", "red")
	checkError(err)
	plan, err := store.Restore(ctx, keys, good.Header.Revision, client.RestoreOptions{DryRun: true})
	checkError(err)
	fmt.Println(plan.Changes[0].Operation, string(plan.Changes[0].Key))

	concurrent, err := store.Put(ctx, "/config/color", "green")
	checkError(err)
	_, err = store.Restore(ctx, keys, good.Header.Revision, client.RestoreOptions{GuardRevision: plan.Revision})
	fmt.Println("conflict:", errors.Is(err, client.ErrConflict))

	restored, err := store.Restore(ctx, keys, good.Header.Revision, client.RestoreOptions{GuardRevision: concurrent.Header.Revision})
	checkError(err)
	fmt.Println("restored at revision", restored.Revision)
	// Output:
	// OPERATION_UPDATE /config/color
	// conflict: true
	// restored at revision 5
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}
