package archive

import (
	"context"
	"errors"
	"slices"
)

// maxReportedErrorCount ends a verification.
const maxReportedErrorCount = 20

// Status describes an archive.
type Status struct {
	Newest *Manifest
	// Bases are the retained manifests with a base, oldest first.
	Bases []*Manifest
}

// GetStatus reads only the manifests that it returns.
func (a Archive) GetStatus(ctx context.Context) (status Status, err error) {
	status.Newest, err = a.readNewest(ctx)
	if err == nil {
		status.Bases, err = a.listBases(ctx, status.Newest)
	}
	return status, err
}

// GetSizeBytes returns the stored size of the backup.
func (b *Base) GetSizeBytes() int64 { return sumSizes(b.Parts) }

// Verification counts what VerifyFiles has read.
type Verification struct {
	FileCount int
	SizeBytes int64
}

// VerifyFiles checks the chain of manifests, and the checksum of every file that a retained point needs. With
// Identities, it also decrypts each. Its error names the first files that fail.
func (a Archive) VerifyFiles(ctx context.Context, status Status) (result Verification, _ error) {
	readFile := a.readStored
	if len(a.Identities) > 0 {
		readFile = a.readContent
	}
	var (
		files []File
		errs  []error
	)
	verifyPending := func() {
		verifyFile := func(ctx context.Context, index int) (fileErr, _ error) {
			_, fileErr = readFile(ctx, files[index])
			return fileErr, nil
		}
		for fileErr, err := range loadInOrder(ctx, len(files), fileConcurrency, verifyFile) {
			if err = errors.Join(fileErr, err); err != nil {
				errs = append(errs, err)
			}
		}
		result.FileCount, result.SizeBytes, files = result.FileCount+len(files), result.SizeBytes+sumSizes(files), nil
	}
	firstSequence := status.Bases[0].Base.FirstSequence
	for manifest, err := range a.readChain(ctx, firstSequence, status.Newest) {
		if err != nil {
			errs = append(errs, err)
			break
		}
		files = append(files, manifest.Changes...)
		if manifest.Base != nil {
			files = slices.Concat(files, manifest.Base.Parts)
		}
		if len(files) >= manifestConcurrency {
			verifyPending()
			a.reportProgress(
				"Verified points",
				int(manifest.Sequence-firstSequence),
				int(status.Newest.Sequence-firstSequence),
			)
		}
		if len(errs) >= maxReportedErrorCount {
			break
		}
	}
	verifyPending()
	return result, errors.Join(errs[:min(len(errs), maxReportedErrorCount)]...)
}
