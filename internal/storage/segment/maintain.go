package segment

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// stepRecordCount is the number of records after which a job ends its step, however little it wrote.
const stepRecordCount = 2048

var errAborted = errors.New("maintenance job was aborted")

// maintenance is the state of background work.
type maintenance struct {
	// checkpointKeys is the index at the persisted checkpoint. It keeps replaced index nodes in memory, so it is
	// dropped as soon as it is clear that no index file is due.
	checkpointKeys *checkpointKeys
	// indexedKeyCount is the number of entries in the index file, including tombstones.
	indexedKeyCount int64
	schedule        schedule
	// garbageNames are files that the manifest does not name and that are not removed yet.
	garbageNames []string
	pacer        pacer
	// resumeJob runs the next step of the current job, and stopJob aborts it. Both are nil between jobs.
	resumeJob func() (error, bool)
	stopJob   func()
}

func (m *maintenance) abortJob() {
	if m.stopJob != nil {
		m.stopJob()
	}
	m.resumeJob, m.stopJob = nil, nil
}

// Maintain implements storage.Engine.
func (e *Engine) Maintain() (hasMore bool, err error) {
	e.maintenanceMutex.Lock()
	defer e.maintenanceMutex.Unlock()
	if e.isClosed {
		return false, errClosed
	}
	e.closeUnusedFiles()
	if err := e.directory.getSyncError(); err != nil {
		return false, err
	}
	if err := e.corruption.Load(); err != nil {
		return false, *err
	}
	// The log and the job each get a step even if the other fails, because on a full disk the job can free space.
	e.updateStepScale()
	hasWritten, flushErr := e.flushStep(math.MaxUint64, int64(e.getStepBytes()))
	set := e.acquireFiles()
	defer e.releaseFiles(set)
	hasWorked, jobErr := e.runJobStep(set)
	if err := errors.Join(flushErr, jobErr); err != nil {
		return false, fmt.Errorf("maintain storage: %w", err)
	}
	if !hasWritten && !hasWorked {
		e.maintenance.pacer.startPause(set.getActiveFile().getEnd(), int64(e.options.StepBytes))
	}
	return hasWritten || hasWorked, nil
}

func (e *Engine) updateStepScale() {
	e.stepScale.Store(int32(e.maintenance.pacer.getStepScale(e.directory.latency.getLatency())))
}

func (e *Engine) getStepScale() int { return max(1, int(e.stepScale.Load())) }

// getStepBytes returns what one step of Maintain currently writes and syncs.
func (e *Engine) getStepBytes() int { return e.getStepScale() * e.options.StepBytes }

func (e *Engine) runJobStep(set *fileSet) (hasWorked bool, err error) {
	m := &e.maintenance
	e.prepareSpareBuffer(set.getActiveFile())
	if m.pacer.isPauseDue {
		return false, nil
	}
	if len(m.garbageNames) > 0 {
		if err := e.directory.fileSystem.Remove(e.directory.getPath(m.garbageNames[0])); err != nil {
			return false, err
		}
		m.garbageNames = m.garbageNames[1:]
		return true, nil
	}
	if m.checkpointKeys != nil && !e.isIndexFileDue(set) {
		m.checkpointKeys = nil
	}
	if m.resumeJob == nil {
		space, err := e.measureSpace()
		if err != nil {
			return false, err
		}
		kind, work := e.planJob(set, space)
		if work == nil {
			return false, nil
		}
		m.resumeJob, m.stopJob = iter.Pull(func(yield func(error) bool) {
			j := &job{engine: e, kind: kind, space: space, pause: func() bool { return yield(nil) }}
			err := j.runWork(work)
			if err != nil {
				yield(err)
			}
		})
	}
	logEnd := set.getActiveFile().getEnd()
	err, isRunning := m.resumeJob()
	if set.getActiveFile().getEnd() != logEnd && !e.persisted.isErasing() {
		m.pacer.finishStep(int64(e.options.StepBytes))
	}
	if err != nil || !isRunning {
		m.abortJob()
	}
	return true, err
}

// job is a piece of background work that commits at most one manifest. It runs as a coroutine of Maintain, so
// between its steps the writer can add files and checkpoints can be persisted, but no other job runs.
type job struct {
	engine *Engine
	kind   jobKind
	// files, space and eraseRevision are as of the start of the job.
	files         *fileSet
	space         diskSpace
	eraseRevision kv.Revision
	// maxOutputBytes bounds the total size of the data files that the job writes.
	maxOutputBytes int64
	// pause ends the step, and returns false if the job is aborted.
	pause                  func() bool
	recordCount, stepCount int
	// outputs are the files that the job created and has not committed. pending belongs at the end of the last one.
	outputs []*storedFile
	pending []byte
}

func (j *job) runWork(work func(*job) error) error {
	e := j.engine
	j.files, j.eraseRevision = e.acquireFiles(), e.maintenance.schedule.runningEraseRevision
	defer e.releaseFiles(j.files)
	j.maxOutputBytes = j.space.getMaxOutputBytes(e.persisted, e.options)
	err := catchFault(func() error { return work(j) })
	for _, file := range j.outputs {
		file.closeFile()
		e.maintenance.garbageNames = append(e.maintenance.garbageNames, file.name)
	}
	if errors.Is(err, errJobDoesNotFit) {
		e.maintenance.schedule.runningEraseRevision = 0
		return nil
	}
	e.maintenance.schedule.finishJob(j.kind, j.stepCount+1)
	return err
}

// advanceStep accounts for one processed record, and ends the step if enough work is done.
func (j *job) advanceStep() error {
	j.recordCount++
	if len(j.pending) >= j.engine.getStepBytes() {
		if err := j.writePending(); err != nil {
			return err
		}
	} else if j.recordCount < j.engine.getStepScale()*stepRecordCount {
		return nil
	}
	j.recordCount, j.stepCount = 0, j.stepCount+1
	if !j.pause() {
		return errAborted
	}
	return nil
}

func (j *job) writePending() error {
	err := j.checkSpace(0)
	if err != nil {
		return err
	}
	err = j.outputs[len(j.outputs)-1].appendDurably(&j.engine.directory, j.pending)
	j.engine.maintenance.pacer.burstBytes += int64(len(j.pending))
	j.pending = j.pending[:0]
	return err
}

// completeOutput writes the rest of the last output.
func (j *job) completeOutput() error {
	if err := j.writePending(); err != nil {
		return err
	}
	j.outputs[len(j.outputs)-1].completeFile()
	return nil
}

// commitOutputs hands the outputs to the engine. See Engine.commitManifest.
func (j *job) commitOutputs(updated *manifest, edit func(*fileSet) (obsoleteFiles []*storedFile)) error {
	if err := j.engine.commitManifest(updated, edit); err != nil {
		return err
	}
	j.outputs = nil
	return nil
}
