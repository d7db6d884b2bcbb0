package watch

import "slices"

// startMeasurement makes read measure the large revision at the cursor of its watcher. Simultaneous watchers share one
// pass, so a client that stops reading costs only the parts that it has taken.
func (s *Stream) startMeasurement(read *storageRead) {
	read.large = read.watcher.newLargeRevision(read.watcher.nextRevision)
	hub, cursor := s.hub, *read.large
	cursor.memory = unlimitedMemory{} // A measurement retains no part, and other streams can wait for it.
	hub.mutex.Lock()
	reads := hub.measurements[cursor.partsKey]
	hub.measurements[cursor.partsKey] = append(reads, read)
	hub.mutex.Unlock()
	if len(reads) == 0 {
		hub.config.ScheduleRead(0, func() { hub.runMeasurement(&cursor) })
	}
}

func (h *Hub) runMeasurement(cursor *largeRevision) {
	var err error
	sizeBytes := 0
	reads := h.endMeasurement(cursor.partsKey, false)
	for reads == nil {
		var part []byte
		var isLast bool
		part, isLast, err = cursor.encodePart()
		sizeBytes += len(part)
		reads = h.endMeasurement(cursor.partsKey, isLast || err != nil)
	}
	for _, read := range reads {
		read.large.remainingBytes, read.err = sizeBytes, err
		read.signalDone()
	}
}

// endMeasurement removes the measurement of key if it has a result or all its watchers have ended, and returns its
// reads. Otherwise it returns nil.
func (h *Hub) endMeasurement(key partsKey, hasResult bool) []*storageRead {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reads := h.measurements[key]
	if !hasResult && slices.ContainsFunc(reads, func(read *storageRead) bool { return !read.watcher.hasEnded() }) {
		return nil
	}
	delete(h.measurements, key)
	return reads
}
