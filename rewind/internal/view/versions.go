package view

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// pageToken is the position after a visible version. The store's own tokens can contain hidden keys.
type pageToken struct {
	// revision is that of the last change or, with isPredating, the last one of which no change has been listed.
	revision int64
	// lastKey is nil in the first page.
	lastKey []byte
	// isPredating is true if all changes have been listed, and the versions that predate the window up to lastKey.
	isPredating bool
}

// advancePast moves the token past version.
func (t *pageToken) advancePast(version *historypb.Version) {
	if !version.GetPredatesWindow() {
		t.revision = version.GetRevision()
	} else if !t.isPredating && t.lastKey != nil {
		t.revision--
	}
	t.lastKey, t.isPredating = version.GetKey(), version.GetPredatesWindow()
}

func (t *pageToken) encodeToken() []byte {
	revision := t.revision
	if t.isPredating {
		revision = -revision
	}
	return append(binary.AppendVarint(nil, revision), t.lastKey...)
}

func decodePageToken(token []byte) (pageToken, error) {
	signedRevision, length := binary.Varint(token)
	revision := max(signedRevision, -signedRevision)
	if length <= 0 || revision < 1 || length == len(token) {
		return pageToken{}, fmt.Errorf("%w: pageToken is not the nextPageToken of a response", ErrInvalidRequest)
	}
	return pageToken{revision: revision, lastKey: token[length:], isPredating: signedRevision < 0}, nil
}

// ListVersions returns one page.
func (v *View) ListVersions(
	ctx context.Context,
	request *historypb.ListVersionsRequest,
) (response *historypb.ListVersionsResponse, err error) {
	limit := min(cmp.Or(max(request.GetLimit(), 0), scan.VersionPageSize), scan.VersionPageSize)
	options := client.ListOptions{
		MinRevision: max(request.GetMinRevision(), 0), PageSize: limit, DeletionsOnly: request.GetDeletionsOnly(),
		WithValues: request.GetWithValues(), WithPrevious: request.GetWithPrevious(),
	}
	if options.MinRevision > 0 {
		options.MinRevision = max(options.MinRevision, v.oldestRevision+1)
	}
	position := pageToken{revision: request.GetMaxRevision()}
	if len(request.GetPageToken()) > 0 {
		position, err = decodePageToken(request.GetPageToken())
	}
	if err == nil && !position.isPredating {
		position.revision, err = v.resolveRevision(position.revision)
	}
	if err != nil {
		return nil, err
	}
	response = &historypb.ListVersionsResponse{Revision: v.revision}
	keys, isSingleKey := v.narrowKeys(ctx, request), len(request.GetRangeEnd()) == 0
	if keys.Key == "" {
		return response, v.authorizationErr
	} else if !isSingleKey {
		options.KeyContains = "/" + v.namespace + "/"
	}
	listVersions, pageBytes := v.listVersionsAfterChange, 0
	if position.isPredating {
		listVersions = v.listPredatingVersions
	}
	for version, err := range listVersions(ctx, keys, options, position) {
		if err != nil || v.authorizationErr != nil {
			return nil, cmp.Or(v.authorizationErr, err)
		}
		if !bytes.Contains(version.GetKey(), request.GetKeyContains()) || !v.admitVersion(ctx, version, isSingleKey) {
			continue
		}
		position.advancePast(version)
		response.Versions, pageBytes = append(response.Versions, version), pageBytes+proto.Size(version)
		if int64(len(response.Versions)) == limit || pageBytes >= maxPageBytes {
			response.NextPageToken = position.encodeToken()
			break
		}
	}
	return response, v.authorizationErr
}

// listVersionsAfterChange skips the changes in the revision of start, up to that of its lastKey.
func (v *View) listVersionsAfterChange(
	ctx context.Context,
	keys client.Keys,
	options client.ListOptions,
	start pageToken,
) iter.Seq2[*historypb.Version, error] {
	return func(yield func(*historypb.Version, error) bool) {
		options.MaxRevision = start.revision
		for version, err := range v.Client.ListVersions(ctx, keys, options) {
			if start.lastKey != nil && version.GetRevision() == start.revision {
				if bytes.Equal(version.GetKey(), start.lastKey) {
					start.lastKey = nil
				}
			} else if !yield(version, err) {
				return
			}
		}
	}
}

// listPredatingVersions continues after start. It lists from the oldest revision, so that the store scans no changes.
func (v *View) listPredatingVersions(
	ctx context.Context,
	keys client.Keys,
	options client.ListOptions,
	start pageToken,
) iter.Seq2[*historypb.Version, error] {
	return func(yield func(*historypb.Version, error) bool) {
		// A single key has one such version, which start follows.
		for needsList := keys.RangeEnd != ""; needsList; {
			window, err := v.Client.GetRetention(ctx)
			if err == nil && window.GetOldestRevision() == options.MaxRevision {
				err = rpctypes.ErrCompacted // The cause was not that the window had advanced.
			}
			if err != nil {
				yield(nil, err)
				return
			}
			keys.Key, options.MaxRevision = max(keys.Key, string(start.lastKey)), window.GetOldestRevision()
			needsList = false
			for version, err := range v.Client.ListVersions(ctx, keys, options) {
				if needsList = errors.Is(err, rpctypes.ErrCompacted); needsList {
					break
				}
				// The window can have passed versions that were listed as changes.
				isListed := err == nil && (!version.GetPredatesWindow() || version.GetRevision() > start.revision ||
					bytes.Equal(version.GetKey(), start.lastKey))
				if isListed {
					continue
				}
				if start.lastKey = version.GetKey(); !yield(version, err) {
					return
				}
			}
		}
	}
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
