package view

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// encodePageToken returns the position after last. The store's own tokens can contain hidden keys.
func encodePageToken(last *historypb.Version) []byte {
	return append(binary.AppendVarint(nil, last.GetRevision()), last.GetKey()...)
}

func decodePageToken(token []byte) (revision int64, key []byte, err error) {
	revision, length := binary.Varint(token)
	if length <= 0 || revision < 1 || length == len(token) {
		return 0, nil, fmt.Errorf("%w: pageToken is not the nextPageToken of a response", ErrInvalidRequest)
	}
	return revision, token[length:], nil
}

// ListVersions returns one page. The versions that predate the window are all in the last one.
func (v *View) ListVersions(
	ctx context.Context,
	request *historypb.ListVersionsRequest,
) (response *historypb.ListVersionsResponse, err error) {
	limit := min(cmp.Or(max(request.GetLimit(), 0), scan.VersionPageSize), scan.VersionPageSize)
	options := client.ListOptions{
		MinRevision: max(request.GetMinRevision(), 0), MaxRevision: request.GetMaxRevision(), PageSize: limit,
		DeletionsOnly: request.GetDeletionsOnly(), WithValues: request.GetWithValues(),
		WithPrevious: request.GetWithPrevious(),
	}
	if options.MinRevision > 0 {
		options.MinRevision = max(options.MinRevision, v.oldestRevision+1)
	}
	// The versions of the revision MaxRevision are skipped, up to that of lastKey.
	var lastKey []byte
	if len(request.GetPageToken()) > 0 {
		if options.MaxRevision, lastKey, err = decodePageToken(request.GetPageToken()); err != nil {
			return nil, err
		}
	}
	if options.MaxRevision, err = v.resolveRevision(options.MaxRevision); err != nil {
		return nil, err
	}
	response = &historypb.ListVersionsResponse{Revision: v.revision}
	keys, isSingleKey := v.narrowKeys(ctx, request), len(request.GetRangeEnd()) == 0
	if keys.Key == "" {
		return response, v.authorizationErr
	} else if !isSingleKey {
		options.KeyContains = "/" + v.namespace + "/"
	}
	pageBytes := 0
	for version, err := range v.Client.ListVersions(ctx, keys, options) {
		if err != nil || v.authorizationErr != nil {
			return nil, cmp.Or(v.authorizationErr, err)
		}
		if lastKey != nil && version.GetRevision() == options.MaxRevision {
			if bytes.Equal(version.GetKey(), lastKey) {
				lastKey = nil
			}
			continue
		}
		if !bytes.Contains(version.GetKey(), request.GetKeyContains()) || !v.admitVersion(ctx, version, isSingleKey) {
			continue
		}
		response.Versions, pageBytes = append(response.Versions, version), pageBytes+proto.Size(version)
		if !version.GetPredatesWindow() && (int64(len(response.Versions)) == limit || pageBytes >= maxPageBytes) {
			response.NextPageToken = encodePageToken(version)
			break
		}
	}
	return response, v.authorizationErr
}

// narrowKeys returns the keys of request that can be in the view. Its Key is empty if there is none.
func (v *View) narrowKeys(ctx context.Context, request *historypb.ListVersionsRequest) client.Keys {
	if key := string(request.GetKey()); len(request.GetRangeEnd()) == 0 {
		ref := kube.ParseKey(v.Store.Prefix, key)
		if key == v.getNamespaceKey() ||
			ref.Namespace == v.namespace && v.findMissingPermission(ctx, ref.Path, v.namespace, ref.Name) == "" {
			return client.SelectKey(key)
		}
		return client.Keys{}
	}
	keys := v.parseRange(request.GetKey(), request.GetRangeEnd())
	path := v.findSoleResource(keys)
	if path != "" {
		keys = keys.intersectRange(v.getVisibleRange(path))
	}
	if keys.isEmpty() || (kube.Ref{Path: path}).HasContent() ||
		path != "" && v.findMissingPermission(ctx, path, v.namespace, "") != "" {
		return client.Keys{}
	}
	return client.Keys{Key: keys.start, RangeEnd: keys.end}
}

// admitVersion reports whether version is visible, and then converts its values. The previous value was current in the
// revision before, and so in the same Namespace.
func (v *View) admitVersion(ctx context.Context, version *historypb.Version, isNamed bool) bool {
	ref := kube.ParseKey(v.Store.Prefix, string(version.GetKey()))
	authorized := ref
	if !isNamed {
		authorized.Name = ""
	}
	if ref.HasContent() {
		isUpdate := version.GetOperation() == historypb.Operation_OPERATION_UPDATE && !version.GetPredatesWindow()
		if !isNamed || isUpdate {
			return false
		}
	}
	if !v.isVisible(ctx, authorized, version.GetRevision()) {
		return false
	}
	version.Value = v.convertValue(ctx, ref, version.GetValue())
	version.PreviousValue = v.convertValue(ctx, ref, version.GetPreviousValue())
	if ref.HasContent() {
		version.ValueSize = int64(len(version.Value))
	}
	return true
}
