package segment

import "github.com/voskar-cloud/revstore/internal/membudget"

// Resize raises Options.FileBytes and Options.Memory of an engine that has outgrown them. It is a method of the writer.
// Existing files keep their size.
func (e *Engine) Resize(fileBytes int, memory membudget.Budget) {
	e.warmUp.Wait()
	e.maintenanceMutex.Lock()
	defer e.maintenanceMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.options.FileBytes, e.options.Memory, e.spareBuffers = fileBytes, memory, nil
	e.hotValues.resetSlots(memory)
	e.eventValues.resetSlots(memory)
}
