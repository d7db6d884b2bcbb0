package archive

import (
	"context"
	"errors"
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

// GetSizeBytes returns the stored size of the backup and the keys.
func (b *Base) GetSizeBytes() int64 { return sumSizes(b.listFiles()) }

// Verification counts what VerifyFiles has read.
type Verification struct {
	FileCount int
	SizeBytes int64
}

// verifier checks files in batches, and collects their errors.
type verifier struct {
	Archive
	Verification
	pending []func(context.Context) error
	errs    []error
}

// VerifyFiles checks the chain of manifests, the indexes, and the checksum of every file that they list. With
// Identities, it also decrypts each file, or the block list of a table. Its error names the first files that fail.
func (a Archive) VerifyFiles(ctx context.Context, status Status) (Verification, error) {
	v, firstSequence := &verifier{Archive: a}, status.Bases[0].Base.FirstSequence
	spans, err := a.listSpans(ctx, firstSequence, status.Newest.Sequence)
	if err != nil {
		return v.Verification, err
	}
	for manifest, err := range a.readChain(ctx, firstSequence, status.Newest) {
		if err != nil {
			v.errs = append(v.errs, err)
			break
		}
		v.addFiles(manifest.Changes, len(v.Identities) > 0)
		if manifest.Base != nil {
			v.addFiles(manifest.Base.Parts, len(v.Identities) > 0 && manifest.Base.IsEncrypted())
			v.addTables(manifest.Base.Keys)
		}
		if len(spans) > 0 && spans[0].lastSequence == manifest.Sequence {
			tables, err := a.readIndex(ctx, spans[0])
			if spans = spans[1:]; err != nil {
				v.errs = append(v.errs, err)
			}
			v.addTables(tables)
		}
		if len(v.pending) >= manifestConcurrency {
			v.verifyPending(ctx)
			a.reportProgress("Verified points", int(manifest.Sequence-firstSequence),
				int(status.Newest.Sequence-firstSequence))
		}
		if len(v.errs) >= maxReportedErrorCount {
			break
		}
	}
	v.verifyPending(ctx)
	return v.Verification, errors.Join(v.errs[:min(len(v.errs), maxReportedErrorCount)]...)
}

func (v *verifier) addCheck(file File, check func(context.Context) error) {
	v.FileCount, v.SizeBytes, v.pending = v.FileCount+1, v.SizeBytes+file.SizeBytes, append(v.pending, check)
}

func (v *verifier) addFiles(files []File, decrypts bool) {
	readFile := v.readStored
	if decrypts {
		readFile = v.readContent
	}
	for _, file := range files {
		v.addCheck(file, func(ctx context.Context) error {
			_, err := readFile(ctx, file)
			return err
		})
	}
}

func (v *verifier) addTables(tables []Table) {
	for _, table := range tables {
		v.addCheck(table.File, func(ctx context.Context) error {
			_, err := v.readStored(ctx, table.File)
			if err == nil && len(v.Identities) > 0 {
				_, _, err = v.readBlockList(ctx, &table)
			}
			return err
		})
	}
}

func (v *verifier) verifyPending(ctx context.Context) {
	pending := v.pending
	runCheck := func(ctx context.Context, index int) (checkErr, _ error) { return pending[index](ctx), nil }
	for checkErr, err := range loadInOrder(ctx, len(pending), fileConcurrency, runCheck) {
		if err = errors.Join(checkErr, err); err != nil {
			v.errs = append(v.errs, err)
		}
	}
	v.pending = nil
}
