package model

import "slices"

// findHolder returns the intact object that --overwrite-recreated gives the content of the absent object item, or nil.
func (n *intent) findHolder(item *incarnation) *incarnation {
	holder := n.findLive(item.Ref)
	if !n.request.OverwritesRecreated || !holder.isIntact() || holder.lineage == item.lineage {
		return nil
	}
	return holder
}

// canOverwrite reports whether nothing keeps the holder of the name of e from getting its content.
func (n *intent) canOverwrite(e *expectation) bool {
	kind := e.item.Kind
	return n.findHolder(e.item) != nil && !n.isLeftToController(e) &&
		(kind == Secret || kind == ConfigMap || kind.isCustom() || kind.isContainer())
}

// listOverwritingExpectations returns the expectations whose content the live object holder may get.
func (n *intent) listOverwritingExpectations(holder *incarnation) []*expectation {
	return filterSlice(n.expectations, func(e *expectation) bool {
		return n.findHolder(e.item) == holder && !e.needsAnswer && !n.isDeclined(e.item)
	})
}

// permitsOverwrite reports whether content is a right one for holder, because of an absent object with its name.
func (j *judgment) permitsOverwrite(holder *incarnation, content string) bool {
	return slices.ContainsFunc(j.listOverwritingExpectations(holder), func(e *expectation) bool {
		objects := append([]Object{e.intended}, e.alternatives...)
		if source := j.findRestoredVersion(e.item); source != nil {
			objects = []Object{source}
		}
		return slices.ContainsFunc(objects, func(object Object) bool { return GetContent(object) == content })
	})
}

// isOverwritten reports whether the holder of the name of e has a right content after the plan.
func (j *judgment) isOverwritten(e *expectation) bool {
	holder, final := j.findHolder(e.item), j.getFinalObject(e.item.Ref)
	return holder != nil && final != nil && j.permitsOverwrite(holder, GetContent(final))
}
