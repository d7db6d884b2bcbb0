package simulation

import "testing"

var proxyBugs = []plantedBug{
	{"reading without a barrier", []edit{
		{"mirror/request.go", " && r.completed.barrierID >= ticket.barrierID", ""},
	}, "stale answer: proxy"},
	{"joining a barrier that is already sent", []edit{
		{"mirror/request.go", "r.issued.barrierID++", "r.issued.barrierID = r.completed.barrierID + 1"},
	}, "stale answer: proxy"},
	{"watching before the range is selected", []edit{
		{"mirror/request.go", "ticket.syncID = r.issued.syncID", "ticket.syncID = 1"},
	}, "watch on proxy [0-9] delivered"},
	{"resuming one revision late", []edit{
		{"mirror/apply.go", "int64(c.revision + 1)", "int64(c.revision + 2)"},
	}, "watch on proxy [0-9] delivered"},
	{"hiding a compaction from current watchers", []edit{
		{"mirror/cache.go", "if o.cache.isContiguous {", "if true {"},
	}, "watch on proxy [0-9] delivered"},
	{"keeping a mirror across a compaction", []edit{
		{"mirror/apply.go", "return !c.isContiguous || ", "return "},
	}, "proxy [0-9] read"},
	{"losing the events during a load", []edit{
		{"mirror/apply.go", "c.extendTail(received, encodedBytes)", ""},
	}, "proxy [0-9] read"},
	{"losing the selection at a new subscription", []edit{
		{"mirror/request.go", "r.updateRequests(func() { r.isSelectionSent = false })", "r.updateRequests(func() { r.issued.syncID++ })"},
	}, "watch on proxy [0-9] delivered"},
}

func TestPlantedBugsAreCaughtInProxies(t *testing.T) {
	if !*plantsBugs {
		t.Skip("needs -planted-bugs")
	}
	for _, bug := range proxyBugs {
		t.Run(bug.name, func(t *testing.T) { requireCaught(t, bug, "TestSeeds") })
	}
}
