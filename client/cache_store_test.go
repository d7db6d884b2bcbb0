package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestCacheReadsSelectExactlyTheirKeys(t *testing.T) {
	versions := []*mvccpb.KeyValue{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("b\x00")}, {Key: []byte("c")}}
	cache := &Cache{lifetime: t.Context()}
	cache.store.replaceVersions(versions, 7)
	for keys, expected := range map[Keys][]*mvccpb.KeyValue{
		SelectKey("b"): versions[1:2], SelectPrefix("b"): versions[1:3], {Key: "b", RangeEnd: "\x00"}: versions[1:],
		{Key: "c", RangeEnd: "a"}: nil,
	} {
		actual, _, err := cache.List(keys)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%q", keys)
	}
	for key, expected := range map[string]*mvccpb.KeyValue{"b": versions[1], "bb": nil} {
		actual, revision, err := cache.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.EqualValues(t, 7, revision)
	}
}
