package scan

import (
	"context"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// AddSecretVersions adds the retained versions of key to options.OtherVersions if object, a version of that key, is a
// Secret with annotations. An annotation can hold a value that the Secret had before a rotation, or gets in one.
func (s *Store) AddSecretVersions(
	ctx context.Context,
	options *kube.DisplayOptions,
	key string,
	object *kube.Object,
) error {
	if options.ShowSecrets || !object.IsSecret() || len(object.Metadata.GetAnnotations()) == 0 {
		return nil
	}
	for _, store := range []*Store{s, s.Backup} {
		if store == nil {
			continue
		}
		for version, err := range store.Client.ListVersions(ctx, client.SelectKey(key), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
			if err != nil {
				return err
			}
			if other := s.newVersionEntry(ctx, version).Object; other != nil {
				options.OtherVersions = append(options.OtherVersions, other)
			}
		}
	}
	return nil
}
